# Under torchrun, the ranks fell out of step

**How it showed.** With `distributed_executor_backend="external_launcher"`, 48 of 48 answers were wrong, and the state that they saved made an ordinary server answer
12 of 12 wrongly. Found by the outside review of 3cd7f4d.

**Cause.** Each rank then has its own scheduler, and they stay in step only if they decide alike. Each heard from the pool at its own time. The connector refused only the
settings that somebody had thought of.

**Fix.** That is turned round. The vLLM connector lists the executors, workers, schedulers and kinds of layer that it accepts, SGLang's backend lists its host layouts, and the rest
is refused at start-up. LMCache's adapter refuses the same executors, if its `engine` names them.

**Test.** `test_vllm_accepted.py` starts two such ranks, which must be refused. It also compares, with a server that has no connector, what the guide had called accepted
and nobody had run. `test_vllm_refusals.py` has the other refusals.

**Cost.** Ray is refused, as untested, and so are elastic expert parallelism and short convolutions. State that such ranks saved under 0.2.0 has ordinary keys, so only a new
`revision` leaves it behind.

**Later.** The rest of what the guides name as supported [has been compared too](accepted-never-run.md).
