# A retrained adapter's keys got the old adapter's view of an image

**Found by** a tester of the clients and connectors.

**How it showed.** With `--enable-tower-connector-lora`, and `media.uuid` among `harmless`, a server that only ever had the retrained adapter gave wrong tokens for 3 of 3 images.

**Cause.** vLLM keys its encoder's cache by the adapter's name, and keeps it when the adapter is replaced. The connector saved what was computed from that under the new adapter's name.
Without `media.uuid`, such requests were bypassed only because the name spoilt another check.

**Fix.** `Namer._may_share` refuses a request with media and an adapter whenever adapters reach the tower.

**Cost.** Those requests get no hits, as they already did not by default.

**Test.** `tests/engines/bugs/retrained_tower_keeps_old_image.py`. vLLM 0.36 refuses that flag on a CPU.
