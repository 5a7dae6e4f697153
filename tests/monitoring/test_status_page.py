"""The status page, in headless Chromium. Screenshots are left in each test's temporary folder."""

import json
import signal

import pytest
from harness import KIB, fetch, missing, repeatedly, save, start, wait_until
from selenium import webdriver
from selenium.webdriver.chrome.service import Service


class Page:
    def __init__(self, browser: webdriver.Chrome) -> None:
        self.browser = browser

    def all(self, selector: str, field: str = "innerText") -> list:
        """That field of each visible match. The page redraws itself, so this looks and reads in one step."""
        script = """const [selector, field] = arguments;
          return [...document.querySelectorAll(selector)]
            .filter(e => e.checkVisibility()).map(e => e[field])"""
        return self.browser.execute_script(script, selector, field)

    def wait_for(self, selector: str, words: str) -> None:
        wait_until(lambda: any(words in text for text in self.all(selector)), f"'{words}' in {selector}", 120)

    def log_in(self, token: str) -> None:
        self.wait_for("#login", "takes a token")
        self.browser.find_element("id", "token").send_keys(token + "\n")


@pytest.fixture
def page(tmp_path):
    options = webdriver.ChromeOptions()
    for flag in [
        "--headless=new",
        "--no-sandbox",
        "--disable-dev-shm-usage",
        "--ignore-certificate-errors",
        "--window-size=1400,1300",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    ]:
        options.add_argument(flag)
    with webdriver.Chrome(options=options, service=Service("/usr/bin/chromedriver")) as browser:
        yield Page(browser)
        browser.save_screenshot(str(tmp_path / "page.png"))
        # An attempt to load an outside asset would be here too, as a breach of the page's content policy.
        assert not [entry for entry in browser.get_log("browser") if entry["source"] != "network"]


@pytest.mark.without_near_copies("its reads must cross links, and each be counted once")
def test_it_follows_a_pool_through_the_death_of_a_node(make_pool, page, tmp_path):
    pool = make_pool()
    client = pool.client()
    objects = save(client, "key", 30, 256 * KIB)
    page.browser.get(f"http://{pool['meta-b'].http}/")
    page.wait_for("#verdict", "healthy")
    page.wait_for("#figures dd", "30\n0 short")
    assert page.all("#map .node b") == pool.names("node")
    assert page.all("#tenants td")[:2] == ["default", "30"]

    def read_three_and_miss_one():
        assert not missing(client, dict(list(objects.items())[:3])) and client.get("never put") is None

    with repeatedly(read_three_and_miss_one):
        wait_until(lambda: 73 < float(page.all("#hits b")[0].strip("%–") or 0) < 77, "a hit rate of 75%")
        page.wait_for("#sent b", "MB/s")
        page.wait_for("#read_p99 b", "s")
        page.wait_for("#lookup_p99 b", "s")
        assert len(page.all("#plots .curve", "tagName")) >= 8

        pool.kill("store-c")
        page.wait_for("#problems", "store-c: absent")
        assert page.all("#map .absent b") == ["store-c"]
        page.browser.save_screenshot(str(tmp_path / "degraded.png"))
        page.wait_for("#verdict", "degraded")
        pool.restart("store-c")
        page.wait_for("#verdict", "healthy")
        assert not page.all("#map .absent")

    with pool.paused("meta-a"):
        page.wait_for("#servers .bad", "not answering")
    pool.kill("meta-b")
    page.wait_for("#verdict", "This server does not answer")
    pool.restart("meta-b")
    page.wait_for("#verdict", "healthy")


def test_over_tls_it_asks_for_a_token_and_shows_names_only_as_text(make_pool, page):
    pool = make_pool(
        meta=1, nodes=1, token="secret", tls=True, node_flag=["--rack=<img src=x onerror=alert(1)>"]
    )
    page.browser.get(f"https://{pool['meta-a'].http}/")
    page.log_in("a guess")
    page.wait_for("#refusal", "refused")
    assert "store-a" not in page.browser.page_source

    page.log_in(pool.run("token", "--monitor").stdout.strip())
    page.wait_for("#map", "store-a")
    assert "<img src=x" in page.all("#map .node", "title")[0] and not page.all("img")
    page.browser.refresh()
    page.wait_for("#map", "store-a")


def test_one_dead_node_in_1800_can_be_seen_without_scrolling_the_map(page, tmp_path):
    flags = ["--meta", 1, "--nodes", 1800, "--objects", 1000, "--lookups", 100, "--puts", 0, "--seconds", 600]
    with start("bench", "meta", "--bare", *flags, env={"TMPDIR": str(tmp_path)}) as bench:
        try:

            def server() -> dict | None:
                pools = [json.loads(path.read_text()) for path in tmp_path.glob("*/pool.json")]
                return next((p for pool in pools for p in pool["processes"] if p["role"] == "meta"), None)

            meta = wait_until(server, "the benchmark's pool")
            wait_until(lambda: fetch(meta["http"], "/readyz")[0] == 200, "its metadata server")
            page.browser.get(f"http://{meta['http']}/")
            page.wait_for("#node-count", "1,800 in 40 racks")
            with start(
                "node",
                "--name",
                "real",
                "--rack",
                "rack-7",
                "--memory",
                "1MiB",
                "--listen",
                "127.0.0.1:0",
                "--address",
                meta["listen"],
            ) as node:
                try:
                    page.wait_for("#node-count", "1,801")
                finally:
                    node.kill()
            wait_until(lambda: page.all("#map .absent", "title") == ["real: absent\nrack-7"], "the dead node")
            page.wait_for("#map h3.bad", "rack-7 · 1 absent")
            widths = page.all("#map .node", "offsetWidth")
            assert len(widths) == 1801 and min(widths) >= 10
            assert page.all("#map", "offsetHeight")[0] < 600
        finally:
            bench.send_signal(signal.SIGINT)
