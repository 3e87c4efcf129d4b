# Packs the tree that the script `build` has installed. It defines `tree` and `version`.
Name: ridgefs
Version: %{version}
Release: 1
Summary: Distributed file store with per-file mirrors and parity
License: Unspecified
AutoProv: no
Requires(pre): /usr/sbin/useradd
Recommends: fuse3

# The package has its own copies of these libraries.
%global __requires_exclude ^lib(isal|absl_)
%global __os_install_post %{nil}
%global _build_id_links none

%description
The servers, the command line, the mount, the C library and a wheel of the Python package.

%install
mkdir -p %{buildroot}
cp -a '%{tree}' %{buildroot}/usr

%pre
getent passwd ridge >/dev/null || /usr/sbin/useradd --system --user-group --home-dir /var/lib/ridge --shell /sbin/nologin ridge

# No service starts or restarts: an upgrade needs a rolling restart (docs/deployment.md).
%post
/sbin/ldconfig
[ -d /etc/ridge ] || install -d -m 0755 /etc/ridge
[ -d /var/lib/ridge ] || install -d -m 0700 -o ridge -g ridge /var/lib/ridge
if [ -d /run/systemd/system ]; then systemctl daemon-reload; fi

# The user ridge, /etc/ridge and all data directories remain.
%preun
if [ "$1" = 0 ] && [ -d /run/systemd/system ]; then
  systemctl disable --now ridge-meta.service ridge-storage.service
fi

%postun -p /sbin/ldconfig

%files
/usr/bin/ridge
/usr/sbin/mount.fuse.ridge
/usr/sbin/mount.ridge
/usr/include/ridge
/usr/lib/systemd/system/ridge-*
/usr/lib64/cmake/ridge
/usr/lib64/libridge.so*
/usr/lib64/pkgconfig/ridge.pc
/usr/lib64/ridgefs
/usr/share/bash-completion/completions/ridge
/usr/share/doc/ridgefs
/usr/share/man/man1/ridge*
/usr/share/ridgefs
