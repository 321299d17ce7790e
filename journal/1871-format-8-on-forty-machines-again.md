# Format 8 on forty machines again

## The questions

Scripts on six quiet cores each showed longer waits since [claims follow the keeper's fills](1902-claims-follow-the-keepers-fills.md), which real peers had not measured.

1. What does the peak cost now, against 0.7.0?
2. Do blocks of 48 KiB still gain, now that [copies are gone](1870-after-a-stall-of-the-hub.md)?
3. Do locks stay under 10 s with wide sweeps, and when a hub member loses power and another is then cut off?
