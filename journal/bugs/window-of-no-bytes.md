# A sender's window rounded down to nothing

**How it showed.** In one of 4,000 fresh seeds, no byte of payload ever moved. Its ranges were of one byte, and a sender's window had become half a range. Real ranges are far larger, so only the simulator could meet this.

**Fix.** Windows round up.
