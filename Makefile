# Entry points. Each one first installs the Debian packages that it needs, if they are missing.
BUILD_DIRECTORY ?= build
JOB_COUNT ?= $(shell nproc)
# Value of -fsanitize. Use it with a separate BUILD_DIRECTORY.
SANITIZER ?=
# Arguments of ctest, such as "-R storage".
TEST_ARGUMENTS ?=
SEED_COUNT ?= 10000
BUILD = cmake --build $(BUILD_DIRECTORY) --parallel $(JOB_COUNT)

.PHONY: all configure demo package portable test test-slow test-portable test-deployment simulate lint format clean

all: configure
	$(BUILD) --target ridge ridge_shared ridge_python

configure:
	@scripts/install-packages build
	@$(if $(SANITIZER),scripts/install-packages sanitizer)
	@test -f $(BUILD_DIRECTORY)/build.ninja || cmake -S . -B $(BUILD_DIRECTORY) -G Ninja \
	  -DCMAKE_C_COMPILER=clang-19 -DCMAKE_CXX_COMPILER=clang++-19 -DRIDGE_SANITIZER=$(SANITIZER)

demo: all
	scripts/demo $(BUILD_DIRECTORY)/ridge

package: all
	@scripts/install-packages package
	$(BUILD) --target ridge_manual ridge_wheel
	cpack --config $(BUILD_DIRECTORY)/CPackConfig.cmake -B $(BUILD_DIRECTORY)

# It also needs micromamba, which fetches glibc 2.28 from conda-forge.
portable: all
	@scripts/install-packages package
	@scripts/install-packages portable
	$(BUILD) --target ridge_manual ridge_wheel portable_support
	packaging/portable/build $(BUILD_DIRECTORY)

test: export TSAN_OPTIONS ?= die_after_fork=0:suppressions=$(CURDIR)/tests/tsan-suppressions.txt
test: configure
	@scripts/install-packages test
	@scripts/install-packages package
	$(BUILD)
	ctest --test-dir $(BUILD_DIRECTORY) --parallel $(JOB_COUNT) --output-on-failure --no-tests=error $(TEST_ARGUMENTS)

test-slow: all
	@scripts/install-packages test
	RIDGE_BUILD_DIRECTORY=$(BUILD_DIRECTORY) PYTHONDONTWRITEBYTECODE=1 /usr/bin/python3 -m pytest -m slow \
	  --numprocesses auto --durations 10 -q -p no:cacheprovider tests/integration

test-portable: portable
	@scripts/install-packages test
	RIDGE_BUILD_DIRECTORY=$(BUILD_DIRECTORY) PYTHONPATH=tests/integration \
	  /usr/bin/python3 -B -m pytest -q -p no:cacheprovider tests/portable

test-deployment: package
	@scripts/install-packages deployment
	RIDGE_BUILD_DIRECTORY=$(BUILD_DIRECTORY) PYTHONPATH=tests/integration \
	  /usr/bin/python3 -B -m pytest -q -p no:cacheprovider tests/deployment

simulate: configure
	$(BUILD) --target cluster_simulation
	scripts/simulate --program $(BUILD_DIRECTORY)/tests/bin/cluster_simulation --jobs $(JOB_COUNT) --seed-count $(SEED_COUNT)

lint: configure
	@scripts/install-packages lint
	scripts/lint $(BUILD_DIRECTORY)

format:
	@scripts/install-packages lint
	git ls-files -z --cached --others --exclude-standard '*.cc' '*.h' '*.c' | xargs -0 clang-format-19 -i

clean:
	rm -rf $(BUILD_DIRECTORY)
