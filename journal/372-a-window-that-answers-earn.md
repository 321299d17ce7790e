# A window that answers earn

A window is now what the group has lately answered in the allowed wait. It replaces the one of [entry 310](310-a-window-before-signing.md), which let seconds of a surge in.
