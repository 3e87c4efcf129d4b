"""The status page shows nothing that a later answer, or the lack of one, has outdated."""

import json

from test_monitoring import fetch_page, get_http_address, render_page

# The second overview arrives at 5 s, and the third never.
SCRIPT = """
window.fetch = async (url) => {
  if (url === "api/overview" && overviews.length === 0) await new Promise(() => {});
  const reply = url === "api/overview" ? overviews.shift() : [];
  return { ok: !url.startsWith("api/layout"), json: () => reply, text: () => "missing" };
};
setTimeout(() => {
  document.querySelector("#servers button").onfocus();
  document.title = `submitted: ${document.forms[0].dispatchEvent(new Event("submit", { cancelable: true }))}`;
}, 2000);
"""


def test_page_follows_changes(shared_cluster, tmp_path):
    address = get_http_address(shared_cluster, "meta-0")
    first, second = (json.loads(fetch_page(address, "/api/overview")[1]) for _ in range(2))
    second["servers"] = [{**first["servers"][0], "name": "storage-0", "state": "down"}]
    second["status"] |= {"unprotected_file_count": 1, "unplaceable_file_count": 0, "resync_time_left_s": 0}
    (tmp_path / "page.js").write_text(fetch_page(address, "/page.js")[1])
    script = f"<script>const overviews = {json.dumps([first, second])};{SCRIPT}</script>"
    (tmp_path / "page.html").write_text(fetch_page(address, "/")[1] + script)
    document = render_page(f"file://{tmp_path}/page.html?path=/a%0Ab", tmp_path, duration_ms=19000)
    assert document.count("<button class=") == 1
    assert ": down, " in document.partition('id="server-details"')[2].partition("</p>")[0]
    assert '<body class="outdated">' in document
    assert "time left: unknown" in document
    assert "<title>submitted: false" in document
