# Under MultiConnector the first request killed the server

**How it showed.** A vLLM server with this connector inside `MultiConnector` died at its first request.

**Found by** the outside review of 3cd7f4d.

**Cause.** vLLM looks a connector up by its name to pass on its metrics, and ours was in no registry. Also, the check of the failure policy
read the connector's own copy of the configuration, so it passed when the scheduler would fail requests.

**Fix.** The connector registers its name, and checks the server's own configuration.

**Test.** `tests/engines/test_vllm_combined.py`.

**Cost.** Nothing that is known.
