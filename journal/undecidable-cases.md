# Cases that no design can decide

A case belongs here only if a test shows two user histories that leave the same evidence and need different outcomes, or that no reachable
server has the data. The item numbers are those of [open-violations.md](open-violations.md).
