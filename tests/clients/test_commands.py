"""Commands act only on a cluster that has proved itself, and whose release they understand."""

import re
import socket
import ssl
import subprocess
import threading
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
from conftest import PROGRAM, new_cluster, run
from psycopg.conninfo import conninfo_to_dict, make_conninfo


def refusal(*args):
    done = subprocess.run([PROGRAM, *map(str, args)], capture_output=True, text=True, timeout=100)
    assert done.returncode != 0, done.stdout
    return done.stdout + done.stderr


@contextmanager
def serving(serve, port=0):
    """Yields the port at which `serve` gets each connection."""

    def serve_one(connection):
        with suppress(OSError), connection:
            serve(connection)

    def accept():
        with suppress(OSError):
            while True:
                threading.Thread(target=serve_one, args=(listener.accept()[0],), daemon=True).start()

    with socket.create_server(("127.0.0.1", port)) as listener:
        threading.Thread(target=accept, daemon=True).start()
        yield listener.getsockname()[1]
        listener.shutdown(socket.SHUT_RDWR)


def tls_of(secrets):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(secrets / "server.crt", secrets / "server.key")
    return context


def http_port(cluster, node):
    return int(re.search(r"127\.0\.0\.1:(\d+)", Path(cluster.dir, f"node-{node}/node.toml").read_text())[1])


@pytest.fixture(scope="module")
def stopped():
    with new_cluster() as cluster:
        cluster.command("down")
        yield cluster


@contextmanager
def in_place_of_node_1(cluster, secrets):
    """A server that agrees to everything, with or without TLS. Yields what it hears."""
    heard = []

    def agree(connection):
        if connection.recv(1, socket.MSG_PEEK) == b"\x16":
            connection = tls_of(secrets).wrap_socket(connection, server_side=True)
        with connection:
            heard.append(connection.recv(4096))
            connection.sendall(b"HTTP/1.0 200 OK\r\n\r\n")

    with serving(agree, http_port(cluster, 1)):
        yield heard


@pytest.mark.parametrize("command", [["status"], ["drain", "2", "--no-wait"], ["accept-loss"]])
def test_a_stranger_on_a_nodes_port_gets_no_password(stopped, tmp_path, command):
    run(PROGRAM, "init", "--dir", tmp_path / "other")
    with in_place_of_node_1(stopped, tmp_path / "other") as heard:
        assert "is no node of this cluster" in refusal(*command, "--dir", Path(stopped.dir, "node-1"))
    assert not any(heard)


@pytest.mark.parametrize("command", [["remove", "2", "--no-wait"], ["drain", "2", "--no-wait"], ["accept-loss"]])
def test_the_certificate_for_clients_does_not_prove_a_node(stopped, command):
    with in_place_of_node_1(stopped, Path(stopped.dir, "secrets")) as heard:
        assert "is no node of this cluster" in refusal(*command, "--dir", Path(stopped.dir, "node-1"))
    assert not any(heard)


def test_a_node_refuses_a_command_of_another_release(cluster):
    password = conninfo_to_dict(cluster.urls[0])["password"]
    with socket.create_connection(("127.0.0.1", http_port(cluster, 1))) as node:
        headers = f"Authorization: Bearer {password}\r\nLeasegrid-Release: 9.9.9\r\n"
        node.sendall(f"POST /api/nodes/2/undrain HTTP/1.0\r\n{headers}\r\n".encode())
        assert b"this command is of 9.9.9" in node.makefile("rb").read()


def relay(source, target, change):
    with suppress(OSError):
        while data := source.recv(1 << 16):
            target.sendall(change(data))


def test_backup_and_restore_refuse_another_release(own_cluster, tmp_path):
    url = own_cluster.urls[0]
    own_cluster.command("backup", tmp_path / "made")

    def lacks_versions(query):
        return query.replace(b"active_version", b"no_such_column")

    def disguise(client):
        with socket.create_connection(("127.0.0.1", conninfo_to_dict(url)["port"])) as node:
            threading.Thread(target=relay, args=(client, node, lacks_versions), daemon=True).start()
            relay(node, client, lambda data: re.sub(rb"\(Leasegrid \d\.\d", b"(Leasegrid 0.1", data))

    with serving(disguise) as port:
        disguised = make_conninfo(url, port=port, sslmode="disable")
        for command, path in [("backup", "new"), ("restore", "made")]:
            assert "the cluster runs Leasegrid 0.1" in refusal(command, tmp_path / path, "--url", disguised)
    assert not (tmp_path / "new").exists()


def test_the_login_is_bound_to_the_certificate(own_cluster, tmp_path):
    url = own_cluster.urls[0]
    run(PROGRAM, "backup", tmp_path / "direct", "--url", make_conninfo(url, channel_binding="require"))
    unbound = make_conninfo(url, channel_binding="require", sslmode="disable")
    assert "no channel binding" in refusal("backup", tmp_path / "unbound", "--url", unbound)
