# A leader's death at the brief's size

**The question.** With 30 million objects, 200,000 leases, 120,000 reads and 15,000 Puts a second, does any call fail when a metadata server is killed? If so, do the servers or the benchmark's stand-ins give way?
It takes 32 cores that do nothing else.
