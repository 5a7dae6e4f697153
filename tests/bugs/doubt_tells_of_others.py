"""A tenant learns when another has cleared its namespace, and which names another's namespaces have.

Claim.in_doubt holds a key that no right is checked on, and the claim is refused unless its generation is that
key's namespace's. Passes if the answers are the same for another tenant's namespace as for a name that nobody
uses.
"""

from harness.wire import namespace_id
from lib import TOKEN, Message, Raw, key_of, new_pool, tenant
from verdict import verdict

EVIL = "evil/model"
pool = new_pool(nodes=2, token=TOKEN)
pool.run("clear", "bank/*")
assert tenant(pool, "bank").put("key", b"value").value == "stored"
token = pool.token("--write=evil/*")


def generations_of(name):
    """Those that are not refused."""
    doubts = [dict(key=dict(name_space=namespace_id(name)), generation=g, epoch=2**39) for g in range(200)]
    keys = [key_of(f"{name}{g}", EVIL) for g in range(200)]
    claims = [dict(tag=g + 1, key=keys[g], attempt=1, size_bytes=1, in_doubt=doubts[g]) for g in range(200)]
    try:
        with Raw(pool.address, token, EVIL) as meta:
            meta.put(Message(claims=claims))
            return sorted(answer.tag - 1 for answer in meta.until("claim_answers", 200) if answer.targets)
    except ConnectionError:
        return None


used, unused = generations_of("bank/model"), generations_of("bank/other-model")
verdict(used != unused, f"bank/model is in generation {used}, and a name that nobody uses in {unused}")
