"""The connector inside MultiConnector, beside vLLM's offloading and beside NIXL. Answers are checked against
transformers."""

import pytest
import stress
import tiny_models
import vllm
from harness import free_address
from kvtarn.engines.vllm._combined import check_connectors
from vllm.config import KVTransferConfig
from vllm_server import CHUNK, Answer, Server, agree, connector, new_prompt, plug_in, running

IS_OLD = vllm.__version__.startswith("0.32.")
FLAGS = ("--dtype=float32", f"--kv-cache-memory-bytes={4200 * 3 * 2 * 128 * 4}")
OFFLOADING = {
    "kv_connector": "OffloadingConnector",
    "kv_role": "kv_both",
    "kv_connector_extra_config": {
        "cpu_bytes_to_use": 18 << 20,  # Half as much again as the engine's own cache.
        "spec_name": "OnCpu",
        "spec_module_path": "offloading_on_cpu",
    },
}


def nixl(role: str) -> dict:
    return {"kv_connector": "NixlConnector", "kv_role": role, "kv_buffer_device": "cpu"}


def ours(pool, **settings) -> dict:
    """Without a failure policy, which means nothing here."""
    made = connector(pool.address, "faulty_connector", wait_for_saves=True, staging_mib=16, **settings)
    del made["kv_load_failure_policy"]
    return made


def combined(*connectors: dict, policy: str = "recompute", **extra) -> dict:
    return {
        "kv_connector": "MultiConnector",
        "kv_role": "kv_both",
        "kv_load_failure_policy": policy,
        "kv_connector_extra_config": {"connectors": list(connectors), **extra},
    }


@pytest.fixture(scope="module")
def model():
    return tiny_models.build("llama")


@pytest.fixture
def start(model, tmp_path):
    folder = tiny_models.save(model, tmp_path / "model")
    (tmp_path / "fault").write_text("")

    def server(name: str, settings: dict) -> Server:
        port = free_address().split(":")[1]
        variables = {"VLLM_NIXL_SIDE_CHANNEL_HOST": "127.0.0.1", "VLLM_NIXL_SIDE_CHANNEL_PORT": port}
        variables |= {"UCX_NET_DEVICES": "lo", "FAULT": str(tmp_path / "fault")}
        variables |= {"VLLM_RELOAD_MODE": "layerwise"}
        return Server(folder, tmp_path / f"{name}.log", settings, *FLAGS, **variables)

    return server


def test_as_the_only_connector_of_several(model, start, shared_pool):
    """vLLM finds a connector's metrics by its name, and the first request used to kill the server."""
    with running(start("only", combined(ours(shared_pool)))) as (server,):
        for hit in (0, 3 * CHUNK):
            stress.check(model, prompt := new_prompt(3 * CHUNK + 1, "only"), answer := server.ask(prompt))
            assert answer.cached_tokens == hit
            server.forget()
        assert server.metric("kvtarn_loads_total", "whole") == 1


def test_beside_offloading_in_either_order(model, start, shared_pool, tmp_path):
    with running(
        start("first", combined(OFFLOADING, ours(shared_pool))),
        start("second", combined(ours(shared_pool), OFFLOADING)),
    ) as (first, second):
        prompt = new_prompt(3 * CHUNK + 9, "offloaded")
        second.ask(prompt)
        for loads in (1, 1):  # The second time, the offloaded copy comes first.
            stress.check(model, prompt, answer := first.ask(prompt))
            assert (answer.cached_tokens, first.metric("kvtarn_loads_total", "whole")) == (3 * CHUNK, loads)
            first.forget()
        assert first.metric("kvtarn_lookups_total", "slower") == 0

        (tmp_path / "fault").write_text("some loads fail")
        stress.crowd(model, [first, second], "offloading", users=14)
        for server in (first, second):
            assert server.metric("num_preemptions_total") > 0
            assert server.metric("kvtarn_loads_total", "miss") > 0


@pytest.mark.parametrize("policy", [{}, *[{"load_policy": "range_aware"}] * (not IS_OLD)], ids=str)
def test_a_short_hit_in_host_memory_does_not_hide_a_long_one(policy, model, start, shared_pool, tmp_path):
    settings = combined(OFFLOADING, ours(shared_pool), **policy)
    with running(start("first", settings), start("second", settings)) as (first, second):
        system = new_prompt(CHUNK, f"system {policy}")
        first.ask(prompt := system + new_prompt(5 * CHUNK + 1, "conversation"))
        second.ask(system + new_prompt(100, "another"))
        second.forget()
        stress.check(model, prompt, answer := second.ask(prompt))
        assert answer.cached_tokens == 6 * CHUNK
        if policy:  # The test above crowds servers that have none.
            (tmp_path / "fault").write_text("some loads fail")
            stress.crowd(model, [first, second], "ranges", users=14)
            assert sum(server.metric("kvtarn_loads_total", "miss") for server in (first, second)) > 0


def test_offloading_brings_back_no_recurrent_state_from_inside_a_block(shared_pool, tmp_path):
    """On 0.32 a step ends at 640, and vLLM would offload its state as that at 768. So that is refused."""
    folder = tiny_models.save(tiny_models.build("qwen3_next"), tmp_path / "model")
    flags = "--dtype=bfloat16", "--enable-prefix-caching", "--num-gpu-blocks-override=100"
    offloading = OFFLOADING | {"kv_connector_extra_config": OFFLOADING["kv_connector_extra_config"].copy()}
    offloading["kv_connector_extra_config"]["cpu_bytes_to_use"] = 200 << 20
    settings = combined(offloading, connector(shared_pool.address, wait_for_saves=True))
    with Server(
        folder, tmp_path / "log", settings, *flags, **plug_in("steps_inside_blocks", tmp_path)
    ) as server:
        if not server.starts():
            assert IS_OLD and "recurrent layers beside OffloadingConnector" in server.log.read_text()
            return
        turns = new_prompt(4 * 384 + 9, "two turns")
        server.ask(turns[:1000])
        server.forget()
        answer = server.ask(turns)
        assert (answer.cached_tokens, server.metric("kvtarn_loads_total")) == (768, 0)
        assert agree(answer, server.ask(turns, cache_salt="computed afresh"))


@pytest.mark.skipif(IS_OLD, reason="vLLM 0.32 cannot combine these, and is refused")
def test_beside_nixl_between_prefill_and_decode(model, start, shared_pool, tmp_path):
    with running(
        start("prefill", combined(nixl("kv_producer"), ours(shared_pool))),
        start("decode", combined(nixl("kv_consumer"), ours(shared_pool))),
    ) as (prefill, decode):
        prefilled = []

        def hand_off(_: Server, prompt: list[int], **options) -> Answer:
            """As vLLM's proxies do."""
            asked = {"do_remote_decode": True, "do_remote_prefill": False}
            reply = prefill.post(
                "/v1/completions", prompt=prompt, max_tokens=1, kv_transfer_params=asked
            ).json()
            prefilled.append(reply["usage"]["prompt_tokens_details"]["cached_tokens"])
            return decode.ask(prompt, kv_transfer_params=reply["kv_transfer_params"], **options)

        prompt = new_prompt(3 * CHUNK + 9, "handed off")
        for _ in range(2):
            stress.check(model, prompt, hand_off(decode, prompt))
            prefill.forget()
            decode.forget()
        assert prefilled == [0, 3 * CHUNK]
        assert decode.metric("kvtarn_saved_objects_total") == 0
        assert decode.metric("kvtarn_loads_total") == 0 < decode.metric("nixl_bytes_transferred_sum")

        (tmp_path / "fault").write_text("some loads fail")
        stress.crowd(model, [decode], "nixl", hand_off)
        assert decode.metric("num_preemptions_total") > 0
        assert prefill.metric("kvtarn_loads_total", "miss") > 0
        assert prefill.metric("kvtarn_lookups_total", "bypassed") == 0
        # Each hand-off with a chunk, while bugs/decoder_saves_no_answer.py is open. That asks for 0.
        assert decode.metric("kvtarn_lookups_total", "bypassed") == 2 + 8 * 3


@pytest.mark.skipif(IS_OLD, reason="vLLM 0.32 cannot combine these, and is refused")
def test_a_prefill_from_before_new_weights_is_not_saved_as_theirs(start, shared_pool, tmp_path):
    folder = tiny_models.save(retrained := tiny_models.build("llama", seed=1), tmp_path / "retrained")
    with running(
        start("prefill", combined(nixl("kv_producer"), ours(shared_pool))),
        start("decode", combined(nixl("kv_consumer"), ours(shared_pool))),
    ) as (prefill, decode):
        prompt, asked = new_prompt(3 * CHUNK + 9, "on its way"), {"do_remote_decode": True}
        reply = prefill.post("/v1/completions", prompt=prompt, max_tokens=1, kv_transfer_params=asked).json()
        for server in (prefill, decode):
            server.post("/collective_rpc", method="reload_weights", kwargs={"weights_path": str(folder)})
            server.post("/update_weight_version", new_version="retrained")
        decode.ask(prompt, kv_transfer_params=reply["kv_transfer_params"])
        for server, hit in [(prefill, 0), (decode, 3 * CHUNK)]:
            stress.check(retrained, prompt, answer := server.ask(prompt))
            assert answer.cached_tokens == hit


@pytest.mark.skipif(IS_OLD, reason="vLLM 0.32 cannot combine these, and is refused")
def test_a_repeated_hand_off_leaves_no_wrong_state_in_the_pool(model, start, shared_pool):
    """The first try frees the prefill server's blocks, so a gateway's retry finds other prompts' there."""
    lease = {"kv_connector_extra_config": {"kv_lease_duration": 600}}  # vLLM declines a retry after that.
    with running(
        start("prefill", combined(nixl("kv_producer") | lease, ours(shared_pool))),
        start("decode", combined(nixl("kv_consumer") | lease, ours(shared_pool))),
    ) as (prefill, decode):
        prompt, asked = new_prompt(4 * CHUNK - 9, "repeated"), {"do_remote_decode": True}
        reply = prefill.post("/v1/completions", prompt=prompt, max_tokens=1, kv_transfer_params=asked).json()
        decode.ask(prompt, max_tokens=1, kv_transfer_params=reply["kv_transfer_params"])
        decode.forget()
        for other in range(5):
            prefill.ask(new_prompt(4 * CHUNK, f"takes the blocks {other}"))
        retried = decode.ask(prompt, max_tokens=20, kv_transfer_params=reply["kv_transfer_params"])
        decode.ask(new_prompt(CHUNK + 1, "is saved after the answer"))
        next_turn = prompt + retried.tokens
        for server in (prefill, decode):
            stress.check(model, next_turn, server.ask(next_turn))


def test_the_failure_policy_that_counts_is_the_schedulers(start, shared_pool):
    inner = ours(shared_pool) | {"kv_load_failure_policy": "recompute"}
    with start("server", combined(inner, policy="fail")) as server:
        assert not server.starts()
    assert '"kv_load_failure_policy": "recompute" at the top level' in server.log.read_text()


@pytest.mark.parametrize(
    ("other", "extra", "refusal"),
    [
        ({"kv_connector": "ExampleConnector", "kv_role": "kv_both"}, {}, "beside ExampleConnector"),
        (combined(OFFLOADING), {}, "beside MultiConnector"),
        (connector("127.0.0.1:1"), {}, "beside KvtarnConnector"),
        (OFFLOADING, {"load_policy": "novel"}, "load_policy"),
        *[(nixl("kv_both"), {}, "only one connector's handshake. Use vLLM 0.36")] * IS_OLD,
    ],
)
def test_what_cannot_be_combined_is_refused(other, extra, refusal):
    with pytest.raises(ValueError, match=refusal):
        settings = KVTransferConfig(**combined(other, connector("127.0.0.1:1"), **extra))
        check_connectors(settings, is_recurrent=False)
