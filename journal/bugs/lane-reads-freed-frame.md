# A lane read a frame that had been freed

ThreadSanitizer found it, in `kvtarn bench meta` with 40 nodes, before lanes were released. A lane decides a frame's items at the end of the turn, and the shell keeps
the frames that it has parsed until then. But a server that holds back some of a node's inventory pages passes on a copy of the frame without them, and that copy was a local variable.

The simulator could not see it, since there the lanes copy every message. They now also copy any that is not on an arena. The leaders' unit tests all take that path, and
`AMessageThatTheShellDidNotParseNeedNotLast` checks it.
