"""Prints src/harbourline/calls.pyi, from the TypeScript that crates/calls writes."""

import re
from pathlib import Path

HEAD = '''"""The core's calls. Written by write_types.py, as `check` says. Do not edit."""

from collections.abc import AsyncGenerator
from typing import Literal, NotRequired, Protocol, TypeAlias, TypedDict
'''
PLAIN = {"string": "str", "number": "int", "boolean": "bool", "null": "None"}
# Every other number is whole.
FRACTIONS = {"slippage", "average", "throughBook", "by"}
Fields = dict[str, str]


class Writer:
    def __init__(self, source: str) -> None:
        self.sources = dict(re.findall(r"export type (\w+) = (.*?);\n", source, re.DOTALL))
        self.lines: list[str] = []

    def fields(self, text: str, name: str) -> Fields:
        """Of an object, of a named one, or of several that are joined."""
        if len(parts := split(text, "&")) > 1:
            return {key: it for part in parts for key, it in self.fields(part, name).items()}
        if text in self.sources:
            return self.fields(self.sources[text], text)
        found = {}
        for entry in split(text[1:-1], ",") if text.startswith("{") else ():
            key, kind = (it.strip() for it in entry.split(":", 1))
            kind = self.type(kind, name)
            kind = kind.replace("int", "float") if key.rstrip("?") in FRACTIONS else kind
            found[key.strip('"?')] = f"NotRequired[{kind} | None]" if key.endswith("?") else kind
        return found

    def declare(self, text: str, name: str) -> str:
        body = [f"    {key}: {kind}" for key, kind in self.fields(text, name).items()]
        if any(line.startswith("    from:") for line in body):
            self.lines.append(f'{name} = TypedDict("{name}", {self.fields(text, name)!r})')
        else:
            self.lines += [f"class {name}(TypedDict):", *(body or ["    pass"])]
        return name

    def type(self, text: str, name: str) -> str:
        if len(parts := split(text, "|")) > 1:
            if all(it.startswith('"') for it in parts):
                return f"Literal[{', '.join(parts)}]"
            return " | ".join(self.type(it, f"{name}{n}") for n, it in enumerate(parts, 1))
        if inner := re.fullmatch(r"Array<(.*)>", text, re.DOTALL):
            return f"list[{self.type(inner[1], name)}]"
        if inner := re.fullmatch(r"\{ \[key in string\]: (.*) \}", text, re.DOTALL):
            return f"dict[str, {self.type(inner[1], name)}]"
        if text.startswith(("{", "Record<")):
            return self.declare(text, name)
        return f"Literal[{text}]" if text.startswith('"') else PLAIN.get(text, text)


def split(text: str, mark: str) -> list[str]:
    """At each mark that no bracket encloses."""
    parts, depth = [""], 0
    for letter in text:
        depth += (letter in "{<[") - (letter in "}>]")
        if letter == mark and not depth:
            parts.append("")
        else:
            parts[-1] += letter
    return [it.strip() for it in parts if it.strip()]


def main() -> None:
    source = (Path(__file__).parents[1] / "typescript/src/calls.d.ts").read_text()
    source = re.sub(r"/\*\*.*?\*/", "", source, flags=re.DOTALL)
    writer, methods = Writer(source), ["class Calls(Protocol):"]
    for name, text in writer.sources.items():
        if (kind := writer.type(text.strip(), name)) != name:
            writer.lines.append(f"{name}: TypeAlias = {kind}")
    for name, given, way, gives in re.findall(r"(\w+)\(params\??: (\w+)\): (\w+)<(.*)>;", source):
        start, result = f"def {name}(self, params: {given}, /)", writer.type(gives, name)
        stream = f"    {start} -> AsyncGenerator[{result}]: ..."
        methods.append(stream if way == "Stream" else f"    async {start} -> {result}: ...")
    print(HEAD, *writer.lines, *methods, sep="\n")


if __name__ == "__main__":
    main()
