"""The little of S3 that the archive uses, in memory."""

import re
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, unquote, urlsplit

NAME = "acme"
LISTED = "<Size>{}</Size><LastModified>2026-01-01T00:00:00Z</LastModified>"

# A mute one does what it is asked, and hangs up. A short one sends half of each answer.
AILMENTS = ["slow", "down", "full", "mute", "short"]


class Bucket(ThreadingHTTPServer):
    def __init__(self, port: int):
        super().__init__(("127.0.0.1", port), _Handler)
        self.objects: dict[str, bytes] = {}
        # One of AILMENTS, or None.
        self.ailment = None
        # Reads of these objects fail, whatever is put there.
        self.unreadable: set[str] = set()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def settings(self, prefix="zero") -> str:
        """What a node's configuration needs to archive here."""
        return (
            f'[archive]\nbucket = "s3://{NAME}/{prefix}"\n'
            f'[archive.options]\nendpoint = "http://127.0.0.1:{self.server_port}"\n'
            'allow_http = "true"\nregion = "eu-west-1"\n'
            'access_key_id = "test"\nsecret_access_key = "test"\n'
        )

    def handle_error(self, *_):
        """A validator that is killed leaves its requests unfinished."""

    def put(self, key: str, body: bytes, only_if_new: bool):
        if only_if_new:
            return 200 if self.objects.setdefault(key, body) is body else 412, b""
        self.objects[key] = body
        return 200, b""

    def delete(self, keys: list[str]):
        for key in keys:
            self.objects.pop(key, None)
        deleted = "".join(f"<Deleted><Key>{key}</Key></Deleted>" for key in keys)
        return 200, f"<DeleteResult>{deleted}</DeleteResult>".encode()

    def listing(self, prefix: str):
        objects = self.objects.copy().items()
        sizes = {key[len(prefix) :]: len(body) for key, body in objects if key.startswith(prefix)}
        below = sorted(sizes)
        items = [
            f"<Contents><Key>{prefix}{it}</Key>{LISTED.format(sizes[it])}</Contents>"
            for it in below
            if "/" not in it
        ]
        for folder in sorted({it.split("/")[0] for it in below if "/" in it}):
            items.append(f"<CommonPrefixes><Prefix>{prefix}{folder}/</Prefix></CommonPrefixes>")
        return 200, f"<ListBucketResult>{''.join(items)}</ListBucketResult>".encode()


class _Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def answer(self):
        bucket, url = self.server, urlsplit(self.path)
        key, query = (
            unquote(url.path).partition(f"/{NAME}")[2].lstrip("/"),
            parse_qs(url.query, True),
        )
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        ailment = bucket.ailment
        if ailment == "slow":
            time.sleep(6)
        if ailment == "down" or ailment == "full" and self.command == "PUT":
            status, answer = 503 if ailment == "down" else 507, b""
        elif self.command == "PUT":
            status, answer = bucket.put(key, body, self.headers.get("If-None-Match") == "*")
        elif self.command in ("DELETE", "POST"):
            status, answer = bucket.delete(re.findall("<Key>(.*?)</Key>", body.decode()) or [key])
        elif "list-type" in query:
            status, answer = bucket.listing(query.get("prefix", [""])[0])
        elif key in bucket.unreadable:
            status, answer = 403, b""
        elif key in bucket.objects:
            status, answer = 200, bucket.objects[key]
        else:
            status, answer = 404, b"<Error><Code>NoSuchKey</Code></Error>"
        self.close_connection |= ailment in ("mute", "short")
        if ailment == "mute":
            return
        self.send_response(status)
        self.send_header("Content-Length", len(answer))
        self.send_header("ETag", '"0"')
        self.send_header("Last-Modified", "Thu, 01 Jan 2026 00:00:00 GMT")
        self.end_headers()
        self.wfile.write(answer[: len(answer) // 2] if ailment == "short" else answer)

    do_GET = do_PUT = do_POST = do_DELETE = answer

    def log_message(self, *_):
        pass
