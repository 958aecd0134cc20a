"""Just enough of S3, in memory, with a hook for faults."""

import os
import re
import threading
import zlib
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit

PLACE = "s3://bucket/x"
PAGE = 1000


class Bucket(ThreadingHTTPServer):
    """Commands that start from now on use it. `fault(request, key)` returns true if it has dealt with a request."""

    daemon_threads, request_queue_size = True, 256

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Request)
        self.files: dict[str, bytes] = {}
        self.fault: Callable[[Request, str], object] = lambda request, key: False
        self.lock = threading.Lock()
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            del os.environ[name]
        os.environ.update(AWS_ACCESS_KEY_ID="id", AWS_SECRET_ACCESS_KEY="hush")
        os.environ["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, request: object, client_address: object) -> None:
        """Clients hang up on requests that they have given up."""


class Request(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True
    server: Bucket

    def log_message(self, format: str, *args: object) -> None:
        pass

    def reply(self, status: int, body: bytes = b"", span: str | None = None) -> bool:
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("ETag", f'"{zlib.crc32(body)}"')
        self.send_header("Last-Modified", "Fri, 01 Jan 2027 00:00:00 GMT")
        if span:
            self.send_header("Content-Range", f"bytes {span}")
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)
        return True

    def refuse(self, status: int, code: str) -> bool:
        return self.reply(status, f"<Error><Code>{code}</Code></Error>".encode())

    def hang(self) -> bool:
        """Until the client gives up."""
        self.rfile.read()
        return self.hang_up()

    def hang_up(self) -> bool:
        self.close_connection = True
        return True

    def serve(self) -> None:
        url = urlsplit(self.path)
        self.key, query = unquote(url.path).partition("/bucket")[2][1:], dict(parse_qsl(url.query))
        self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.server.fault(self, self.key):
            return
        if "list-type" in query:
            self.listing(query.get("prefix", ""), "delimiter" in query, query.get("continuation-token", ""))
        elif self.command == "PUT":
            self.reply(200) if self.store() else self.refuse(412, "PreconditionFailed")
        elif self.command == "POST":
            self.delete(re.findall("<Key>(.*?)</Key>", self.body.decode()))
        elif (file := self.server.files.get(self.key)) is None:
            self.refuse(404, "NoSuchKey")
        elif "Range" in self.headers:
            first, last = map(int, re.findall(r"\d+", self.headers["Range"]))
            part = file[first : last + 1]
            span = f"{first}-{first + len(part) - 1}/{len(file)}"
            self.reply(206, part, span) if part else self.refuse(416, "InvalidRange")
        else:
            self.reply(200, file)

    do_GET = do_HEAD = do_POST = do_PUT = serve

    def store(self) -> bool:
        with self.server.lock:
            if is_free := not (self.headers.get("If-None-Match") and self.key in self.server.files):
                self.server.files[self.key] = self.body
        return is_free

    def delete(self, keys: list[str]) -> None:
        for key in keys:
            self.server.files.pop(key, None)
        deleted = "".join(f"<Deleted><Key>{key}</Key></Deleted>" for key in keys)
        self.reply(200, f"<DeleteResult>{deleted}</DeleteResult>".encode())

    def listing(self, prefix: str, has_folders: bool, after: str) -> None:
        sizes = {key: len(file) for key, file in self.server.files.copy().items() if key.startswith(prefix)}
        names = {key[: has_folders and key.find("/", len(prefix)) + 1 or None] for key in sizes}
        rest = sorted(name for name in names if name > after)
        file = "<Contents><Key>{}</Key><Size>{}</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
        page = [file.format(name, sizes[name]) for name in rest[:PAGE] if name in sizes]
        page += [
            f"<CommonPrefixes><Prefix>{name}</Prefix></CommonPrefixes>" for name in rest[:PAGE] if name not in sizes
        ]
        page += [f"<NextContinuationToken>{rest[PAGE - 1]}</NextContinuationToken>"] if len(rest) > PAGE else []
        self.reply(200, f"<ListBucketResult>{''.join(page)}</ListBucketResult>".encode())
