"""A token file as people and their tools write it opens the pool to its tokens, and to nothing else."""

import base64
import hmac
import json
from collections.abc import Callable
from pathlib import Path

import kvtarn
import pytest
from harness import Pool, free_address, run, wait_until

TOKEN, OTHER = "the-pool-token-of-these-tests", "a-token-that-has-been-retired"
REFUSED = 4


def opens(pool: Pool, token: str) -> bool:
    """By deriving a token, which proves the secret even where the command line would not take it."""
    secret = hmac.digest(token.encode(), b"5:scope7:monitor", "sha256")
    parts = [base64.urlsafe_b64encode(part).decode().rstrip("=") for part in (b"monitor", secret)]
    code = run(
        "status", "--json", "--address", pool.address, "--token", ".".join(["kvt1", *parts]), code=None
    )
    assert code.returncode in (0, REFUSED)
    return code.returncode == 0


def test_comments_are_not_tokens(make_pool: Callable[..., Pool], tmp_path: Path) -> None:
    comments = ["# This file is managed. DO NOT EDIT.", f"#{OTHER}", f"# {OTHER}"]
    file = tmp_path / "token"
    file.write_text("\n".join([comments[0], "", f" {TOKEN} ", *comments[1:]]), "utf-8-sig", newline="\r\n")
    pool = make_pool(meta=1, nodes=2, token_file=file)
    assert [token for token in [TOKEN, OTHER, *comments] if opens(pool, token)] == [TOKEN]
    assert pool.client(token_file=file).put("key", b"value").cached


@pytest.mark.parametrize(
    ("contents", "cause"),
    [
        (b"# The token goes here.\n", "no token"),
        (f"{TOKEN}  # since May\n".encode(), "line 1 has a comment"),
        (f"{TOKEN}\n; managed\n".encode(), "line 2 does not look"),
        (f"// Do not edit\n{TOKEN}\n".encode(), "line 1 does not look"),
        (f"---\n{TOKEN}\n".encode(), "line 1 does not look"),
        (TOKEN.encode("utf-16"), "UTF-16"),
    ],
)
def test_a_server_does_not_start_on_a_doubtful_file(tmp_path: Path, contents: bytes, cause: str) -> None:
    (tmp_path / "token").write_bytes(contents)
    said = run("node", "--address=127.0.0.1:1", "--token-file", tmp_path / "token", code=2).stderr
    assert cause in said and TOKEN not in said


def test_a_running_server_names_a_doubtful_line_and_does_not_take_it(make_pool: Callable[..., Pool]) -> None:
    pool = make_pool(meta=1, nodes=1, token=TOKEN)
    (pool.dir / "token").write_text(f"{TOKEN}\nDo not edit\n")
    assert opens(pool, TOKEN) and not opens(pool, "Do not edit")
    wait_until(lambda: "line 2 does not look" in (pool["meta-a"].dir / "log").read_text(), "the complaint")


def test_a_client_does_not_take_a_comment_for_no_token() -> None:
    """With none, it would believe a server that cannot prove itself."""
    with pytest.raises(ValueError, match="comment"):
        kvtarn.Client(free_address(), token=f"#{TOKEN}")


def test_a_title_beside_a_generated_token_is_refused(tmp_path: Path) -> None:
    (tmp_path / "token").write_text("production\n" + run("token", "--new").stdout)
    said = run("token", "--monitor", "--token-file", tmp_path / "token", code=2).stderr
    assert "line 1 does not look" in said


def test_a_quoted_passphrase_counts_beside_a_token(make_pool: Callable[..., Pool], tmp_path: Path) -> None:
    (tmp_path / "token").write_text(f'"a long pass phrase"\n{TOKEN}\n')
    pool = make_pool(meta=1, nodes=1, token_file=tmp_path / "token")
    assert opens(pool, "a long pass phrase") and opens(pool, TOKEN)


def test_a_pool_that_may_have_had_a_token_does_not_start_with_none(make_pool: Callable[..., Pool]) -> None:
    """Release 0.2.0 did not record it, and with TLS nothing else shows it."""
    pool = make_pool(meta=1, nodes=1, token=TOKEN, tls=True)
    pool.down()
    described = json.loads((pool.dir / "pool.json").read_text())
    del described["settings"]["token"]
    (pool.dir / "pool.json").write_text(json.dumps(described))
    (pool.dir / "token").unlink()
    assert "made with a token" in run("up", "--detach", "--dir", pool.dir, code=2).stderr


@pytest.mark.parametrize("command", ["meta", "recover"])
def test_a_password_in_an_etcd_url_is_refused_and_not_shown(command: str) -> None:
    ended = run(command, f"--etcd=http://root:made-up-password@{free_address()}", code=2)
    assert "--etcd-tls-dir" in ended.stderr and "made-up-password" not in ended.stdout + ended.stderr
