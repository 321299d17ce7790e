# Format 5 on forty machines

**Questions.** One machine holds a third of the peak, and its peers share their cores. So it cannot say:

1. What are format 5's waits over format 4's and format 1's, at the whole peak on 240 peers and 40 two-core machines? In one room, and between three sites with real delays?
2. Where does the wait go there, and which machines are full? That decides what to work on next.
3. What happens at twice the peak, and does the tail still grow after 113 s with 2 million offers?

The targets are stated for 40 such machines, so no smaller cluster answers them.
