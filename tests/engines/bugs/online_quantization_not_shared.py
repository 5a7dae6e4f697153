"""Two identical vLLM servers that quantize their weights as they load share nothing.

    online_quantization_not_shared [control]

vLLM adds up the seconds that this takes in its quant_config, which is now read from the workers. It passes if
the second server restores the first's prompt. `control` leaves the flag out.
"""

import subprocess
import sys

import kvtarn
from serving import Server, new_prompt, readme_config, running, tiny
from verdict import verdict

pool, model = kvtarn.local_pool(), tiny("llama")
config = readme_config(pool.address, always_load=True, wait_for_saves=True, lookup_timeout=2)
flags = [] if "control" in sys.argv else ["--quantization=fp8_per_channel"]
with running(*(Server(name, model, config, "--dtype=bfloat16", *flags) for name in "ab")) as (first, second):
    first.ask(prompt := new_prompt(1030, 1))
    cached = second.ask(prompt)[1]
    subprocess.run([sys.executable, "-m", "kvtarn.engines", "diff", first.log, second.log])
    verdict(cached < 1024, f"{cached} of 1024 tokens were restored")
