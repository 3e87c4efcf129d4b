"""Usage: generate_manual.py EXECUTABLE OUTPUT_DIRECTORY

Writes man pages and a bash completion script from the --help output of every command.
"""

import gzip
import re
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

# The description of an entry with a long signature is on the next line.
ENTRY_PATTERN = re.compile(r"^  (\S.*?)(?:(?: {2,}|\n {30}|(?<=^.{29}) )(\S.*))?$", re.MULTILINE)
COMPLETION_FUNCTION = """
_ridge() {
  local command=ridge word
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    [[ ${_ridge_options["$command $word"]-} ]] && command+=" $word"
  done
  local current=${COMP_WORDS[COMP_CWORD]} candidates=${_ridge_subcommands[$command]}
  [[ $current == -* ]] && candidates=${_ridge_options[$command]}
  mapfile -t COMPREPLY < <(compgen -W "$candidates" -- "$current")
}
complete -o default -F _ridge ridge
"""


@dataclass
class Command:
    name: str
    description: str
    usage: str
    arguments: list[tuple[str, str]]  # Signature and description.
    subcommands: list["Command"]

    def list_commands(self) -> list["Command"]:
        return [self, *(command for child in self.subcommands for command in child.list_commands())]

    def list_options(self) -> list[str]:
        names = [signature.split()[0] for signature, _ in self.arguments if signature.startswith("-")]
        return ",".join(names).split(",")


def read_command(executable: str, name: str = "ridge") -> Command:
    text = subprocess.check_output([executable, *name.split()[1:], "--help"], text=True)
    description, text = text.split("\nUsage: ", 1)
    usage, text = text.split("\n", 1)
    argument_text, _, subcommand_text = text.partition("\nSubcommands:\n")
    # An option group has header lines, and its options are indented further.
    argument_text = re.sub(r"(?m)^(\[Option Group.*| +|  \[.*|  Options:)\n", "", argument_text)
    argument_text = re.sub(r"(?m)^    -", "  -", argument_text)
    subcommands = [read_command(executable, f"{name} {word}")
                   for word, _ in ENTRY_PATTERN.findall(subcommand_text)]
    return Command(name, description, usage, ENTRY_PATTERN.findall(argument_text), subcommands)


def escape_roff(text: str) -> str:
    return "\\&" + text.replace("\\", "\\e").replace("-", "\\-")


def format_entries(entries: list[tuple[str, str]]) -> str:
    return "".join(f".TP\n\\fB{escape_roff(term)}\\fR\n{escape_roff(text)}\n" for term, text in entries)


def write_man_page(directory: Path, command: Command, command_list: str) -> None:
    title = command.name.replace(" ", "-")
    page = (f".TH {title.upper()} 1 \"\" RidgeFS\n.SH NAME\n{title} \\- {escape_roff(command.description)}\n"
            f".SH SYNOPSIS\n{escape_roff(command.usage)}\n.SH OPTIONS\n{format_entries(command.arguments)}"
            + (f".SH COMMANDS\n{command_list}" if command_list else "")
            + ".SH SEE ALSO\n/usr/share/doc/ridgefs/docs/README.md\n")
    (directory / f"{title}.1.gz").write_bytes(gzip.compress(page.encode(), mtime=0))


def format_bash_array(name: str, words_by_command: dict[str, list[str]]) -> str:
    rows = "".join(f"  ['{command}']='{' '.join(words)}'\n" for command, words in words_by_command.items())
    return f"declare -gA {name}=(\n{rows})\n"


def write_manual(executable: str, output_directory: Path) -> None:
    commands = read_command(executable).list_commands()
    for name in ("man1", "completions"):
        (output_directory / name).mkdir(parents=True, exist_ok=True)
    for command in commands:
        entries = [(child.name.replace(" ", "-") + "(1)", child.description) for child in command.subcommands]
        write_man_page(output_directory / "man1", command, format_entries(entries))
    options = {command.name: command.list_options() for command in commands}
    subcommands = {command.name: [child.name.split()[-1] for child in command.subcommands]
                   for command in commands}
    (output_directory / "completions/ridge").write_text(
        format_bash_array("_ridge_options", options) + format_bash_array("_ridge_subcommands", subcommands)
        + COMPLETION_FUNCTION)


if __name__ == "__main__":
    write_manual(sys.argv[1], Path(sys.argv[2]))
