"""A server's HTTP port."""

import http.client


def fetch(
    address: str, path: str, token: str = "", method: str = "GET", headers: dict[str, str] | None = None
) -> tuple[int, str]:
    """The status and the body; status 0 if nothing listens."""
    connection = http.client.HTTPConnection(address, timeout=30)
    try:
        bearer = {"Authorization": f"Bearer {token}"} if token else {}
        connection.request(method, path, headers=bearer | (headers or {}))
        response = connection.getresponse()
        return response.status, response.read().decode()
    except ConnectionRefusedError:
        return 0, ""
    finally:
        connection.close()


def scrape(address: str, token: str = "") -> dict[str, float]:
    """Each series, by its name and labels as they are written."""
    status, text = fetch(address, "/metrics", token)
    assert status == 200, text
    samples = (line.rpartition(" ") for line in text.splitlines() if not line.startswith("#"))
    return {series: float(value) for series, _, value in samples}
