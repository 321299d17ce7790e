# No scan of a line for each event

**Problem.** On 40 machines between sites, the hub's executor spent most in four functions that each walked a backlog. So a delay made every event dearer, and the network did not recover.

| Walked | For each | Now |
|---|---|---|
| The line, to note a claim's elders (M6) | Better price, and ended claim | One staircase of ranks for the market |
| The line, for a kept place or an awaited claim | Claim | Only if the line has had a place; a set of the awaited |
| All rests | Claim and gtc | Two ordered sets |
| The group's own claims, against the ladder | Claim | Only those that are waited for ([345](345-the-border.md)) |
| The line with a look-up for each turn, for ends and deadlines | Commit, several times | Still walked, but a look-up only where the limit widens or the turn is new |

These were not timed by themselves. The border then removed most lines.

## What failed

The staircase assumed that an earlier turn is an earlier order. Twice it is not, and each let a claim pass an older order of its side:

- A sweep gets its turn only once it is funded. So what its home says of its elders now holds for it alone (`random`, with carried requests, seed 139).
- A claim that takes a kept place has that place's turn, but no best price went ahead of the place. Its elders now count from its own arrival.
