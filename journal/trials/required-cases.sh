#!/usr/bin/env bash
# Runs the required cases on 240 peers of this machine, and prints what the network failed in each.
# Usage: required-cases.sh PROGRAM FOLDER SEED RATE CASE...   A case is pause, kill, contest or cut.
set -euo pipefail
program=$1 folder=$2 seed=$3 rate=$4
shift 4
mkdir -p "$folder"

trace() {
    "$program" trace --seed "$seed" --assets 60 --traders 120000 --rate "$rate" --resting 4000 "$@" 2>/dev/null
}

# The generator cuts off 20 groups at most. This takes every other one, and spares the busiest.
cut_27_groups() {
    python3 -c '
import json, sys
assets = []
for line in map(json.loads, sys.stdin):
    if line["op"] == "asset":
        assets.append(line["symbol"])
    if line["op"] == "fault":
        line["peers"] = [[asset, seat] for asset in assets[1:55:2] for seat in range(4)]
    print(json.dumps(line))'
}

summarise() {
    python3 -c '
import json, sys
report = json.load(sys.stdin)
print({key: report[key] for key in ("audit", "problems", "longest_pending_ms", "actions", "unanswered")})
print("takers:", sum(row["sent"] for row in report["timeline"]))
for why in ("group_unreachable", "fill_aborted", "too_late", "overloaded", "rate_limited"):
    tags = {tag: n for tag, row in report["tags"].items() if (n := row["refusals"].get(why))}
    seconds = {row["second"]: n for row in report["timeline"] if (n := row["refusals"].get(why))}
    if tags:
        print(why, tags, "takers by second:", seconds)'
}

for case in "$@"; do
    case $case in
        pause) trace --seconds 62 --fault pause --victims two-percent --window-at 10 --window 30 ;;
        kill) trace --seconds 36 --fault kill --victims each-group --window-at 6 --window 12 ;;
        contest) trace --seconds 20 --races one,hundred,cancelled --sweep-rate 5 --stale-claims 10 ;;
        cut) trace --seconds 50 --fault partition --victims group --window-at 6 --window 20 | cut_27_groups ;;
        *) echo "unknown case: $case" >&2 && exit 2 ;;
    esac >"$folder/$case.jsonl"
    "$program" replay "$folder/$case.jsonl" --dir "$folder/network" --report "$folder/$case.json" \
        --patience 30 >"$folder/$case.txt" 2>&1 || tail -n 3 "$folder/$case.txt"
    echo "$case at $rate a second"
    summarise <"$folder/$case.json"
    rm -r "$folder/network"
done
