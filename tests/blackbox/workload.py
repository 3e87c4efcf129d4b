"""The files of the test, and the skewed choice among them. A path is /blackbox/POLICY/FAMILY/INDEX."""

import random
import time
from collections.abc import Iterator
from dataclasses import dataclass

from contents import BLOCK_BYTES

ROOT = "/blackbox"
# Families: files that are replaced whole, written in ranges of blocks, and appended to.
WHOLE, SHARED, LOG = "whole", "shared", "log"
# Files that are written once. Their path ends in INDEX // BURST_FILE_COUNT / INDEX.
BURST = "burst"
BURST_FILE_COUNT = 32
# Files that are put once and removed at once. The audit restores them from the trash.
TRASHED = "trashed"
# Holds files until they are renamed.
TEMPORARY = "temporary"
SHARED_BLOCK_COUNT = 48
LOG_ROTATION_S = 10
CHUNK_BYTES = 8 << 20


@dataclass(frozen=True)
class Policy:
    options: tuple[str, ...]
    # The server losses that a protected file survives.
    fault_tolerance: int
    is_immediate: bool = False
    # A write may fail while fewer failure domains are up. Only for immediate sync.
    required_domain_count: int = 0


# Mirror commands run on these files, and may leave them with one mirror.
OPERATED = "operated"
# Only bursts use this policy.
WIDE_PARITY = "wide-parity"
POLICIES = {
    "mirrored": Policy(("-N", "2"), 1),
    "parity": Policy(("--ec", "4+2"), 2),
    "both": Policy(("-N", "2", "--ec", "2+1"), 2),
    "immediate-mirrored": Policy(
        ("-N", "2", "--sync", "immediate"), 1, is_immediate=True, required_domain_count=2
    ),
    "immediate-parity": Policy(
        ("--ec", "4+2", "--sync", "immediate"), 2, is_immediate=True, required_domain_count=6
    ),
    OPERATED: Policy(("-N", "2"), 0),
    WIDE_PARITY: Policy(("--ec", "8+2"), 2),
}


@dataclass(frozen=True)
class Key:
    policy: str
    family: str
    index: int

    @property
    def path(self) -> str:
        subdirectory = f"{self.index // BURST_FILE_COUNT}/" if self.family == BURST else ""
        return f"{ROOT}/{self.policy}/{self.family}/{subdirectory}{self.index}"

    @property
    def is_erasable(self) -> bool:
        """Only these files are removed, truncated and punched. In the others, zeros always mean loss."""
        return self.index % 4 == 2

    def get_block_offset(self, block_index: int) -> int:
        """The blocks of every other shared file straddle a chunk boundary, after a hole."""
        base = CHUNK_BYTES - SHARED_BLOCK_COUNT * BLOCK_BYTES // 2 - 1234 if self.index % 2 else 0
        return base + block_index * BLOCK_BYTES


def parse_key(path: str) -> Key | None:
    """Returns None for temporary files, for those that a split created, and for those without a name."""
    if not path.startswith(f"{ROOT}/"):
        return None
    policy, family, *_, name = path.split("/")[2:]
    return Key(policy, family, int(name)) if family != TEMPORARY and name.isdigit() else None


@dataclass(frozen=True)
class Workload:
    """`file_count` is the number of whole files of each policy."""

    file_count: int

    def get_key_count(self, family: str) -> int:
        return self.file_count if family == WHOLE else max(4, self.file_count // 16)

    def list_policies(self, family: str) -> list[str]:
        only_families = {OPERATED: SHARED, WIDE_PARITY: BURST}
        return [policy for policy in POLICIES if only_families.get(policy, family) == family]

    def list_keys(self, family: str) -> Iterator[Key]:
        for policy in self.list_policies(family):
            yield from (Key(policy, family, index) for index in range(self.get_key_count(family)))

    def choose_key(self, generator: random.Random, family: str, policy: str = "") -> Key:
        """The probability of an index is about proportional to its inverse, as in Zipf's law."""
        policy = policy or generator.choice(self.list_policies(family))
        if family == TRASHED:
            return Key(policy, family, random.SystemRandom().getrandbits(63))
        if family == LOG:
            return Key(policy, family, int(time.time() / LOG_ROTATION_S))
        return Key(policy, family, int((self.get_key_count(family) + 1) ** generator.random()) - 1)


def choose_file_size(generator: random.Random) -> int:
    """Mostly 32 bytes to 256 KiB; one in 100 is up to 2 MiB, and one in 1,000 has two chunks."""
    draw = generator.random()
    if draw < 0.001:
        return CHUNK_BYTES + generator.randrange(1 << 20)
    return generator.randrange(2 << 20) if draw < 0.01 else int(2 ** generator.uniform(5, 18))
