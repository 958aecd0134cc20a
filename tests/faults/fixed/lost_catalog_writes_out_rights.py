"""Three lost disks take the catalog. `accept-loss` must strip every right, and write a private file of SQL that gives
back exactly those that there were. Each line must stand alone, whatever the names, since the operator deletes lines."""

import asyncio
import re
import shutil
import subprocess
import sys
from pathlib import Path

from lib import ask, cluster, connect, verdict
from loss import accept_loss

SETUP = """CREATE ROLE bob LOGIN CREATEDB PASSWORD 'x'; CREATE ROLE "Carol's"; CREATE ROLE boss SUPERUSER;
    GRANT "Carol's" TO bob; CREATE SCHEMA s AUTHORIZATION bob; GRANT USAGE ON SCHEMA s TO "Carol's";
    CREATE TABLE s.t (k serial); ALTER TABLE s.t OWNER TO bob; REVOKE DELETE ON s.t FROM bob;
    GRANT SELECT, UPDATE ON s.t TO "Carol's"; GRANT USAGE ON s.t_k_seq TO PUBLIC;
    CREATE VIEW v AS SELECT 42; ALTER VIEW v OWNER TO bob; GRANT SELECT ON v TO PUBLIC;
    CREATE MATERIALIZED VIEW m AS SELECT 1 WITH NO DATA; ALTER MATERIALIZED VIEW m OWNER TO bob;
    CREATE TYPE mood AS ENUM ('ok'); ALTER TYPE mood OWNER TO bob; CREATE DOMAIN s.d AS int; ALTER DOMAIN s.d OWNER TO bob;
    CREATE TABLE "a\\\n""'; SELECT 1; --" (); GRANT SELECT ON "a\\\n""'; SELECT 1; --" TO bob;
    ALTER DEFAULT PRIVILEGES IN SCHEMA s GRANT SELECT ON TABLES TO "Carol's";
    ALTER DEFAULT PRIVILEGES FOR ROLE bob GRANT USAGE ON SEQUENCES TO PUBLIC"""
OTHER = "CREATE SCHEMA o AUTHORIZATION bob; CREATE VIEW o.w AS SELECT 1; GRANT SELECT ON o.w TO bob"


def psql(url, *args):
    return subprocess.run(["psql", "-XAtq", "-vON_ERROR_STOP=1", url, *args], check=True, stdout=subprocess.PIPE).stdout


def dump(url):
    lines = subprocess.run(["pg_dump", "--schema-only", "--create", url], check=True, stdout=subprocess.PIPE).stdout
    return [line for line in lines.decode().splitlines() if "restrict" not in line]


async def rights(c, node):
    roles = """SELECT rolname, rolsuper, rolcreatedb, oid IN (SELECT member FROM pg_auth_members) FROM pg_roles
        WHERE rolname !~ 'nobody' ORDER BY 1"""
    return [await (await connect(c, node)).q(roles), dump(c.url(node)), dump(c.url(node) + "2")]


def bob_logs_in(c, node):
    url = f"postgresql://bob:x@127.0.0.1:{c.addr(node)[1]}/leasegrid"
    return subprocess.run(["psql", "-X", url, "-c", "SELECT"], capture_output=True).returncode == 0


async def main(c):
    assert await ask(c, 1, SETUP) == []
    assert await ask(c, 1, "CREATE DATABASE leasegrid2 OWNER bob") == []
    for name in "b\n'", "c\\\r\n":
        assert await ask(c, 1, f'CREATE DATABASE "{name}"') == []
    psql(c.url(1) + "2", "-c", OTHER, "-c", "CREATE ROLE witness")
    copies = [Path(c.dir(i), "copies/catalog") for i in c.members]
    async with asyncio.timeout(60):
        while not all(copy.exists() and b"witness" in copy.read_bytes() for copy in copies):
            await asyncio.sleep(0.1)
    before = await rights(c, 1)
    [[owner]] = await ask(c, 1, "SELECT owner FROM leasegrid.tablets WHERE table_name = '(catalog)'")
    lost = [int(owner), *[i for i in (6, 5, 4) if i != int(owner)][:2]]
    via = min(set(c.members) - set(lost))
    c.stop()
    for i in lost:
        shutil.rmtree(c.dir(i))
    for i in c.members:
        c.start(i)
    c.wait_healthy(5)
    print(said := accept_loss(c, via))
    roles, *dumps = await rights(c, via)
    left = [line for lines in dumps for line in lines if re.search("^GRANT|^ALTER DEFAULT|OWNER TO bob", line)]
    left += [name for name, *powers in roles if "t" in powers and name != "leasegrid"]
    got = {"left": left, "login": bob_logs_in(c, via)}
    [file] = map(Path, re.findall(r"\S+\.sql", said))
    print(file.read_text())
    assert all(re.fullmatch("(SET|ALTER|GRANT|REVOKE) .*;", line) for line in file.read_text().splitlines())
    psql(c.url(via), "-f", file)
    got |= {"mode": file.stat().st_mode & 0o777, "login again": bob_logs_in(c, via), "rights": await rights(c, via)}
    expected = {"left": [], "login": False, "mode": 0o600, "login again": True, "rights": before}
    return verdict(expected, got, got == expected)


with cluster("--memory-mib 256 --row-cache-mib 8 --threads 1", 6) as c:
    sys.exit(asyncio.run(main(c)))
