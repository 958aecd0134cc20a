"""`leasegrid archive` restores exactly what it saved, or says why not and changes nothing."""

import json
import os
import re
import shutil
import signal
import subprocess
import threading
import time
import urllib.request
from contextlib import ExitStack, contextmanager, suppress
from http.client import HTTPException
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import psycopg
import pytest
from conftest import PROGRAM, free_ports, new_cluster, run

WEED = shutil.which("weed", path=f"/opt/seaweedfs/bin:{os.environ['PATH']}")
SECRET = "a-secret-that-must-never-show"
# So that no test could reach another machine.
S3 = {"AWS_ENDPOINT_URL": "http://127.0.0.1:9", "AWS_ACCESS_KEY_ID": "tests", "AWS_SECRET_ACCESS_KEY": SECRET}
ENVIRONMENT = {name: value for name, value in os.environ.items() if not name.startswith("AWS_")} | {"NO_PROXY": "*"}
TIMEOUT = 200
ANY_TOKENS = "--highest-token=0"

SCHEMA = """
    CREATE EXTENSION "uuid-ossp";
    CREATE TYPE mood AS ENUM ('low', 'high');
    CREATE DOMAIN weight AS int CHECK (VALUE >= 0);
    CREATE SEQUENCE tickets START 100;
    CREATE TABLE hubs (id int PRIMARY KEY);
    CREATE TABLE parcels (id serial PRIMARY KEY, gone int, hub int REFERENCES hubs, mood mood DEFAULT 'low',
        weight weight, ticket int UNIQUE DEFAULT nextval('tickets'), tag uuid DEFAULT uuid_generate_v4(), note text);
    CREATE INDEX by_mood ON parcels (mood, weight);
    CREATE INDEX ON parcels ((coalesce(mood, 'low'))) WHERE mood <> 'low';
    CREATE SCHEMA attic;
    CREATE TABLE attic.keyless (n int);
    CREATE VIEW lively AS SELECT id, mood FROM parcels WHERE mood = 'high';
    COMMENT ON INDEX by_mood IS 'for moods';
    CREATE ROLE clerk;
    GRANT SELECT ON parcels TO clerk;
    INSERT INTO hubs VALUES (1);
    INSERT INTO attic.keyless VALUES (1), (1);
    CREATE MATERIALIZED VIEW attic.total AS SELECT sum(n) FROM attic.keyless;
    GRANT CREATE ON SCHEMA public TO clerk;
    INSERT INTO parcels (hub, weight, note) SELECT 1, g, md5(g::text) FROM generate_series(1, 40000) g;
    ALTER TYPE mood ADD VALUE 'middling' BEFORE 'high';
    ALTER TABLE parcels DROP gone, ADD later text DEFAULT 'implied';
    UPDATE parcels SET mood = 'middling', later = 'given' WHERE id % 70 = 0;
    UPDATE parcels SET mood = 'high' WHERE id % 110 = 0;
    DELETE FROM parcels WHERE id % 130 = 0
"""
DROP = """DROP TABLE IF EXISTS parcels, hubs, t, copy CASCADE; DROP SEQUENCE IF EXISTS tickets;
    DROP TYPE IF EXISTS mood; DROP DOMAIN IF EXISTS weight; DROP EXTENSION IF EXISTS "uuid-ossp";
    DROP SCHEMA IF EXISTS attic CASCADE"""


def until(condition):
    deadline = time.monotonic() + TIMEOUT
    while not (met := condition()):
        assert time.monotonic() < deadline
        time.sleep(0.05)
    return met


class Archive:
    def __init__(self, place, **environment):
        self.place, self.environment = place, ENVIRONMENT | S3 | environment

    def start(self, verb, *args, cluster=None):
        command = [PROGRAM, "archive", verb, self.place, *args, *(["--dir", cluster.dir] if cluster else [])]
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        return subprocess.Popen(list(map(str, command)), env=self.environment, text=True, **pipes)

    def __call__(self, *args, cluster=None, code=0):
        command = self.start(*args, cluster=cluster)
        said = command.communicate(timeout=TIMEOUT)[0]
        assert command.returncode == code and SECRET not in said, said
        return said

    @contextmanager
    def followed(self, cluster):
        """From the moment that it has a backup."""
        with self.start("follow", cluster=cluster) as command:
            try:
                until(lambda: command.poll() is not None or (self.place / "backups/000001.json").exists())
                assert command.poll() is None, command.communicate()
                yield command
            finally:
                status = command.poll()
                command.kill()
                if not command.stdout.closed:
                    print(f"The follower's exit status was {status}, and it said:", command.communicate()[0])

    def refuses(self, *args, cluster=None):
        return self(*args, cluster=cluster, code=1)

    def files(self, pattern="**/*.rows"):
        """Largest first."""
        return sorted(self.place.glob(f"data/{pattern}"), key=lambda path: -path.stat().st_size)

    def heads(self, kind="rounds"):
        """The JSON files of rounds or of folds, oldest first."""
        return sorted(self.place.glob(f"**/{kind}/*.json"), key=lambda path: path.name)


def connect(cluster):
    return psycopg.connect(cluster.urls[0], autocommit=True)


def each(db, script):
    for statement in script.split(";"):
        db.execute(statement)


def digest(db, rows):
    columns = ", ".join(column.name for column in db.execute(f"SELECT * FROM {rows} r LIMIT 0").description)
    lines = f"SELECT concat_ws(',', {columns}) line FROM {rows} r"
    return db.execute(
        f"SELECT count(*), md5(string_agg(left(md5(line), 8), '' ORDER BY line)) FROM ({lines}) l"
    ).fetchone()


def definitions(db):
    """Without their order, which follows the objects' numbers."""
    script = json.loads(db.execute("SELECT leasegrid_definitions()::text").fetchone()[0])
    return sorted(script["before_rows"] + script["after_rows"]), sorted(script["roles"])


def load(db, rows=100_000):
    db.execute(f"CREATE TABLE t AS SELECT g, md5(g::text) a, md5((-g)::text) b FROM generate_series(1, {rows}) g")
    return digest(db, "t")


@pytest.fixture(scope="module")
def shared():
    """Its tablets split early, and so come to share segments."""
    with new_cluster(NO_PROXY="*", LEASEGRID_SEGMENT_KIB="1024", LEASEGRID_SPLIT_KIB="8192") as cluster:
        yield cluster


@pytest.fixture
def db(shared):
    with connect(shared) as db:
        yield db
        each(db, DROP)
        with suppress(psycopg.errors.UndefinedObject):
            each(db, "REVOKE CREATE ON SCHEMA public FROM clerk; DROP ROLE clerk")


@pytest.fixture
def archive(tmp_path):
    return Archive(tmp_path / "archive")


@pytest.fixture(scope="module", autouse=True)
def endpoint(tmp_path_factory):
    """It starts before the other tests, since a new server holds writes back for 15 s."""
    with seaweedfs(tmp_path_factory.mktemp("s3"), free_ports()) as endpoint:
        yield endpoint


@contextmanager
def seaweedfs(tmp_path, first):
    """An S3 server with the bucket `bucket`, on the ports from `first`."""
    assert WEED, "SeaweedFS is missing: see scripts/install-test-tools"
    keys = [{"accessKey": "tests", "secretKey": SECRET}]
    config = tmp_path / "s3.json"
    config.write_text(json.dumps({"identities": [{"name": "tests", "credentials": keys, "actions": ["Admin"]}]}))
    flags = f"""-dir={tmp_path} -ip=127.0.0.1 -master.telemetry=false -master.volumeSizeLimitMB=64 -volume.max=32
        -volume.minFreeSpace=0 -s3 -s3.config={config} -s3.port.iceberg=0
        -s3.localSocket=s3.sock -filer.localSocket=filer.sock""".split()
    for nth, part in enumerate(["s3", "filer", "master", "volume"]):
        flags += [f"-{part}.port={first + nth}", f"-{part}.port.grpc={first + nth + 10}"]

    def is_ready():
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with suppress(OSError, HTTPException):
            direct.open(f"http://127.0.0.1:{first}/status", timeout=20)
            file = f"http://127.0.0.1:{first + 1}/buckets/bucket/other"
            return direct.open(urllib.request.Request(file, b"not ours", method="PUT"), timeout=20)

    with (
        open(tmp_path / "log", "w") as log,
        subprocess.Popen([WEED, "-logtostderr", "server", *flags], cwd=tmp_path, stdout=log, stderr=log) as server,
    ):
        try:
            until(lambda: server.poll() is not None or is_ready())
            assert server.poll() is None, (tmp_path / "log").read_text()
            yield f"http://127.0.0.1:{first}"
        finally:
            server.kill()


@pytest.mark.long
def test_all_comes_back_in_a_cluster_whose_numbers_are_taken(shared, db, archive, own_cluster):
    each(db, SCHEMA)
    by_index = "(SELECT * FROM parcels WHERE mood = 'middling' AND weight < 10000)"

    def contents(db):
        return [
            digest(db, rows) for rows in ("parcels", "attic.keyless", "attic.total", "lively", by_index)
        ], definitions(db)

    before = contents(db)
    db.execute("CREATE TEMPORARY TABLE passing AS SELECT 1")
    archive("backup", cluster=shared)
    with connect(own_cluster) as other:
        other.execute(f"CREATE TABLE t (n int {'CHECK (n > 0) ' * 400})")
        assert "was not followed" in archive.refuses("restore", cluster=own_cluster)
        archive("restore", ANY_TOKENS, cluster=own_cluster)
        # A cluster that has tables keeps the rights on its `public`.
        assert other.execute("SELECT has_schema_privilege('clerk', 'public', 'CREATE')").fetchone() == (False,)
        other.execute("DROP TABLE t; GRANT CREATE ON SCHEMA public TO clerk")
        assert contents(other) == before
        insert = "INSERT INTO parcels (hub, weight) VALUES (%s, %s) RETURNING id, ticket, mood::text"
        # A sequence may skip values when its owner changes, but not because it is restored.
        (number, ticket, mood), source = (own.execute(insert, (1, 1)).fetchone() for own in (other, db))
        assert 40000 < number <= source[0] and 40100 <= ticket <= source[1] and mood == "low"
        for values, refusal in [((2, 1), psycopg.errors.ForeignKeyViolation), ((1, -1), psycopg.errors.CheckViolation)]:
            with pytest.raises(refusal):
                other.execute(insert, values)
        token = "SELECT lease_acquire('hubs', 7)"
        assert other.execute(token).fetchone() > db.execute(token).fetchone()
        db.execute("SELECT lease_release()")
    assert "of another cluster" in archive.refuses("backup", cluster=own_cluster)


def test_a_grant_on_public_comes_back_in_an_empty_cluster(shared, db, archive, own_cluster):
    each(db, "CREATE TABLE t (n int); CREATE ROLE clerk")
    may_create = "SELECT has_schema_privilege('clerk', 'public', 'CREATE')"
    assert db.execute(may_create).fetchone() == (False,)
    db.execute("GRANT CREATE ON SCHEMA public TO clerk")
    archive("backup", cluster=shared)
    archive("restore", ANY_TOKENS, cluster=own_cluster)
    with connect(own_cluster) as other:
        assert other.execute(may_create).fetchone() == (True,)


def test_one_table_comes_back_beside_itself(shared, db, archive):
    each(db, SCHEMA.replace("40000", "400"))
    before = digest(db, "parcels")
    archive("backup", cluster=shared)
    each(db, "DELETE FROM parcels WHERE id > 3; ALTER TYPE mood ADD VALUE 'new'")
    assert "already has" in archive.refuses("restore", cluster=shared)
    assert "already has" in archive.refuses("restore", "--table", "parcels", cluster=shared)
    assert 'no table "nothing"' in archive.refuses("restore", "--table", "nothing", cluster=shared)
    archive("restore", "--table", "parcels", "--as", "copy", cluster=shared)
    assert digest(db, "copy") == before
    db.execute("INSERT INTO parcels SELECT * FROM copy ON CONFLICT DO NOTHING")
    assert digest(db, "parcels") == before
    [number] = db.execute("INSERT INTO copy (mood) VALUES ('new') RETURNING id").fetchone()
    db.execute("SELECT setval('copy_id_seq', 1000000000)")
    assert 400 < number <= db.execute("SELECT nextval('parcels_id_seq')").fetchone()[0] < 1000000000
    assert not db.execute("SELECT has_table_privilege('clerk', 'copy', 'select')").fetchone()[0]


@pytest.mark.long
def test_later_backups_share_files_and_pruning_keeps_those(shared, db, archive):
    first = load(db)
    archive("backup", cluster=shared)
    db.execute("DELETE FROM t WHERE g = 5")
    second = digest(db, "t")
    archive("backup", cluster=shared)
    old, new = ({file.name for file in archive.files(f"00000{number}/**/*.rows")} for number in (1, 2))
    assert old and new and not old & new
    archive("restore", "--backup", 1, "--table", "t", "--as", "copy", cluster=shared)
    assert digest(db, "copy") == first
    assert "Pruned 1 backups" in archive("prune", "--keep", 1)
    assert [line.split(" of ")[0] for line in archive("list").splitlines()] == ["backup 2"]
    assert "has been pruned" in archive.refuses("restore", "--backup", 1, cluster=shared)
    db.execute("DROP TABLE t, copy")
    archive("restore", ANY_TOKENS, cluster=shared)
    assert digest(db, "t") == second
    db.execute("DROP TABLE t")
    archive("backup", cluster=shared)
    archive("prune", "--keep", 1)
    assert archive.files() == []


@pytest.mark.long
def test_a_cancelled_backup_resumes_whatever_is_pruned_meanwhile(shared, db, archive):
    archive("backup", cluster=shared)
    before = load(db, 400_000)
    command = archive.start("backup", "--mib-per-second", 1, cluster=shared)
    until(archive.files)
    command.kill()
    command.communicate()
    until(lambda: not db.execute("SELECT FROM leasegrid.loads").rowcount)
    copied = {file: file.stat().st_ino for file in archive.files()}
    command = archive.start("backup", cluster=shared)
    while command.poll() is None:
        archive("prune", "--keep", 2)
    assert command.returncode == 0, command.communicate()
    assert all(file.stat().st_ino == inode for file, inode in copied.items() if file.exists())
    assert len({file.name for file in archive.files()}) == len(archive.files())
    db.execute("DROP TABLE t")
    archive("restore", ANY_TOKENS, cluster=shared)
    assert digest(db, "t") == before


def test_a_damaged_missing_or_foreign_file_is_named_and_changes_nothing(shared, db, archive, tmp_path):
    foreign = Archive(tmp_path / "foreign")
    for own, rows in [(foreign, 20), (archive, 10)]:
        own("backup", cluster=shared)
        before = load(db, rows)
        own("backup", cluster=shared)
        own("prune", "--keep", 2)
        db.execute("DROP TABLE t")
    empty = definitions(db)
    for pattern in "data/*2/**/*.rows", "data/*2/*.list", "data/*2/*.catalog", "backups/*2.json", "archive.json":
        file, other = (next(own.place.glob(pattern)) for own in (archive, foreign))
        sound = file.read_bytes()
        middle = sound.find(b'"cluster": "') + 13
        for wrong in sound[:middle] + bytes([sound[middle] ^ 1]) + sound[middle + 1 :], b"", other.read_bytes(), None:
            file.unlink() if wrong is None else file.write_bytes(wrong)
            assert file.name in archive.refuses("verify", "--backup", 2)
            assert file.name in archive.refuses("restore", ANY_TOKENS, "--backup", 2, cluster=shared)
            assert definitions(db) == empty
        if pattern.startswith("data"):
            assert file.name in archive.refuses("prune", "--keep", 1)
        file.write_bytes(sound)
    assert "Checked 2 backups" in archive("verify")
    assert "--highest-token" in archive.refuses("restore", cluster=shared)
    archive("restore", ANY_TOKENS, cluster=shared)
    assert digest(db, "t") == before
    assert "not empty" in Archive(tmp_path).refuses("backup", cluster=shared)


def test_a_damaged_file_is_neither_inherited_nor_all_that_pruning_leaves(shared, db, archive):
    def damage(file):
        file.write_bytes(file.read_bytes()[::-1])

    before = load(db)
    archive("backup", cluster=shared)
    for file in archive.files():
        damage(file)
    archive("backup", cluster=shared)
    archive("restore", "--table", "t", "--as", "copy", cluster=shared)
    assert digest(db, "copy") == before
    damage(file := archive.files("000002/**/*.rows")[0])
    assert file.name in archive.refuses("prune", "--keep", 1)


def test_a_restore_does_not_grant_on_public_again(shared, db, archive):
    each(db, "CREATE ROLE clerk; GRANT CREATE ON SCHEMA public TO clerk")
    archive("backup", cluster=shared)
    db.execute("REVOKE CREATE ON SCHEMA public FROM clerk")
    archive("restore", ANY_TOKENS, cluster=shared)
    assert db.execute("SELECT has_schema_privilege('clerk', 'public', 'create')").fetchone() == (False,)


def test_only_a_superuser_may_have_nodes_copy(shared, db):
    db.execute("CREATE ROLE clerk LOGIN PASSWORD 'clerk'")
    with psycopg.connect(shared.urls[0], user="clerk", password="clerk", autocommit=True) as clerk:
        for function in "leasegrid_copy_out", "leasegrid_copy_in":
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                clerk.execute(f"SELECT {function}('')")


@pytest.fixture
def follower(shared, archive):
    with archive.followed(shared) as command:
        yield command
    archive("stop", cluster=shared)


def clock(db, floor=0):
    return db.execute("SELECT leasegrid_clock(%s)", (floor,)).fetchone()[0]


def await_archived(archive, db):
    now = clock(db)
    until(lambda: any(int(at) > now for at in re.findall(r"clock (\d+)", archive("list"))))


def test_any_moment_comes_back(shared, db, archive, follower):
    """Also those of a table that is made, filled, rewritten and dropped between two backups."""
    moments = []
    for step in [
        "CREATE TABLE t (id serial PRIMARY KEY, n int UNIQUE); INSERT INTO t (n) VALUES (0), (-1)",
        "INSERT INTO t (n) SELECT generate_series(1, 60000); UPDATE t SET n = -n WHERE n BETWEEN 2 AND 9",
        "ALTER TABLE t ADD more text DEFAULT 'implied'; DELETE FROM t WHERE n < -5 OR n > 59000",
        "TRUNCATE t; INSERT INTO t (n) VALUES (-3)",
    ]:
        each(db, step)
        moments.append((clock(db), [digest(db, rows) for rows in ("t", "(SELECT * FROM t WHERE n IN (-3, -7, 7))")]))
    db.execute("DROP TABLE t")
    await_archived(archive, db)
    for at, before in moments:
        archive("restore", "--to-clock", at, "--table", "t", "--as", "copy", cluster=shared)
        assert [digest(db, rows) for rows in ("copy", "(SELECT * FROM copy WHERE n IN (-3, -7, 7))")] == before
        each(db, "INSERT INTO copy DEFAULT VALUES; DROP TABLE copy")
    assert "no table" in archive.refuses("restore", "--table", "t", cluster=shared)
    assert "only up to" in archive.refuses("restore", "--to", "2999-01-01", cluster=shared)
    assert "no changes of that moment" in archive.refuses("restore", "--to", "2001-01-01", cluster=shared)


def test_folds_stand_for_their_rounds_and_may_be_damaged(archive, own_cluster):
    """The clock leaps into the next minute or hour after each step. `big` changes too much for a fold to merge."""
    minute, moments = 60 * 10**6 << 12, []

    def restores(at, digests):
        said = ""
        for table, before in digests.items():
            said += archive("restore", "--to-clock", at, "--table", table, "--as", "copy", cluster=own_cluster)
            assert digest(db, "copy") == before
            db.execute("DROP TABLE copy")
        return said

    with connect(own_cluster) as db:
        each(db, "CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE big (id int PRIMARY KEY, note text)")
        db.execute("INSERT INTO t SELECT generate_series(1, 9), 0")
        with archive.followed(own_cluster):
            for step, period in enumerate([60 * minute, minute, 60 * minute, minute]):
                each(db, f"UPDATE t SET n = n + 1; DELETE FROM t WHERE id = {step}; INSERT INTO t VALUES (-{step}, 0)")
                db.execute(f"""INSERT INTO big SELECT g, repeat('{step}', 50000) FROM generate_series({step}, 99) g
                    ON CONFLICT (id) DO UPDATE SET note = excluded.note""")
                moments.append((clock(db), {table: digest(db, table) for table in ("t", "big")}))
                await_archived(archive, db)
                clock(db, (clock(db) // period + 1) * period)
                await_archived(archive, db)
            until(lambda: any(int(own.stem[17:], 16) > moments[2][0] for own in archive.place.glob("folds/*.json")))
            # A follower that is killed just then leaves the name under which it wrote the file.
            until(lambda: not list(archive.place.glob("folds/*#*")))
        for moment in moments:
            restores(*moment)
        archive("verify")

        hour = max(archive.place.glob("folds/*.json"))
        for file in hour, *archive.place.glob(f"folds/{hour.name[:16]}-*-0"):
            file.write_bytes((sound := file.read_bytes())[:-2])
            assert file.name in archive.refuses("verify") and file.name in restores(*moments[-1])
            file.write_bytes(sound)
        for own in archive.heads():
            if hour.name[:16] < own.stem < hour.stem[17:]:
                own.unlink()
        assert "every round" not in restores(*moments[-1])

        archive("backup", cluster=own_cluster)
        archive("prune", "--keep", 1)
        assert not list(archive.place.glob("folds/*")) and len(list(archive.place.glob("hours/*"))) == 1
        archive("verify")


@pytest.mark.long
def test_a_bad_delete_is_undone_by_its_date_and_flaws_in_changes_are_named(shared, db, archive, follower):
    before = load(db, 10)
    await_archived(archive, db)
    date = db.execute("SELECT now()::text").fetchone()[0]
    await_archived(archive, db)
    db.execute("DELETE FROM t")
    await_archived(archive, db)
    archive("stop", cluster=shared)
    assert "no longer keeps changes" in follower.communicate(timeout=TIMEOUT)[0]
    restore = "restore", "--table", "t", "--as", "copy"
    backed_up = json.loads((archive.place / "backups/000001.json").read_text())["value"]["contents"]["at"]
    ends = {own: json.loads(own.read_text())["value"]["until"]["at"] for own in archive.heads()}
    first, *_ = rounds = [own for own, end in ends.items() if end > backed_up]
    changes = [archive.place / path for own in rounds for path in re.findall(r'[^"]*changes/[^"]+', own.read_text())]
    # A fold would spare the restore these files.
    for fold in archive.heads("folds"):
        fold.unlink()
    for file in first, *changes:
        sound = file.read_bytes()
        for wrong in sound[:-2], rounds[-1].read_bytes(), None:
            file.unlink() if wrong is None else file.write_bytes(wrong)
            for said in archive.refuses("verify"), archive.refuses(*restore, cluster=shared):
                assert file.name in said or (file == first and "lacks the file before" in said), said
        file.write_bytes(sound)
    archive("verify")
    archive(*restore, "--to", date, cluster=shared)
    assert digest(db, "copy") == before
    archive("backup", cluster=shared)
    archive("prune", "--keep", 1)
    assert not first.exists()
    archive("verify")


@pytest.mark.long
def test_tokens_pass_all_that_were_issued_though_the_clock_leapt_unseen(archive, own_cluster):
    day, acquire = 86400 * 10**6 << 12, "SELECT lease_acquire('t', %s)"
    with new_cluster() as old, connect(old) as db:
        db.execute("CREATE TABLE t (id int PRIMARY KEY)")
        with archive.followed(old):
            await_archived(archive, db)
        until(lambda: not db.execute("SELECT FROM pg_stat_activity WHERE query ~ 'copy_change[s]'").rowcount)
        clock(db, clock(db) + 28 * day)
        highest = db.execute(acquire, (1,)).fetchone()
        until(lambda: db.execute("SELECT FROM leasegrid.health WHERE message LIKE 'the archive lags%'").rowcount)
        [address] = db.execute("SELECT min(http_addr) FROM leasegrid.nodes").fetchone()
        metrics = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{address}/metrics").read()
        assert int(re.search(rb"\nleasegrid_archive_lag_seconds\S* (\d+)", metrics)[1]) > 27 * 86400
        clock(db, clock(db) + 5 * day)
        with pytest.raises(psycopg.errors.ProgramLimitExceeded):
            db.execute(acquire, (2,))
    archive("restore", "--backup", 1, cluster=own_cluster)
    with connect(own_cluster) as db:
        assert db.execute(acquire, (1,)).fetchone() > highest


@pytest.mark.long
def test_a_restore_asks_for_the_highest_token_unless_the_archive_bounds_it(shared, db, archive, follower, own_cluster):
    def token(cluster):
        with connect(cluster) as own:
            [token] = own.execute("SELECT lease_acquire('t', 'a')").fetchone()
            each(own, "SELECT lease_release(); DROP TABLE t")
            return token

    restore = "restore", "--table", "t", "--to-clock", insert(shared, "a")
    first = token(shared)
    await_archived(archive, db)
    archive(*restore, ANY_TOKENS, cluster=own_cluster)
    token(own_cluster)
    # That drill has left no trace, and the archive's own cluster need not leap.
    archive(*restore, cluster=shared)
    assert first < token(shared) < first + (3600 * 10**6 << 12)
    archive(*restore, cluster=own_cluster)
    highest = token(own_cluster)
    assert re.search("--highest-token.*into another cluster", archive.refuses(*restore, cluster=shared), re.S)
    archive("stop", cluster=shared)
    assert "not been followed since" in archive.refuses(*restore, cluster=own_cluster)
    archive(*restore, "--highest-token", highest, cluster=shared)
    assert token(shared) > highest


def restart(cluster, source, target):
    """Copies the disks while it is down."""
    cluster.command("down")
    shutil.rmtree(target, ignore_errors=True)
    run("cp", "-a", source, target)
    cluster.command("up", "--detach")


@pytest.mark.long
def test_a_cluster_on_disks_from_before_a_restore_does_not_repeat_its_tokens(
    shared, db, archive, follower, own_cluster, tmp_path
):
    insert(shared, "a")
    await_archived(archive, db)
    restart(own_cluster, own_cluster.dir, tmp_path / "disks")
    archive("restore", cluster=own_cluster)
    restart(own_cluster, tmp_path / "disks", own_cluster.dir)
    assert "before an earlier restore" in archive.refuses("restore", cluster=own_cluster)


@pytest.mark.long
@pytest.mark.parametrize("undone, afterwards", [("follow", "follow"), ("follow", "backup"), ("backup", "follow")])
def test_a_cluster_on_old_disks_does_not_mix_two_histories(archive, own_cluster, tmp_path, undone, afterwards):
    def save(row, verb):
        with connect(own_cluster) as db:
            db.execute("INSERT INTO t VALUES (%s)", (row,))
            await_archived(archive, db) if verb == "follow" else archive("backup", cluster=own_cluster)

    with ExitStack() as following:
        following.enter_context(archive.followed(own_cluster))
        with connect(own_cluster) as db:
            db.execute("CREATE TABLE t (name text PRIMARY KEY)")
        save("before", "follow")
        if undone == "backup":
            following.close()
        restart(own_cluster, own_cluster.dir, tmp_path / "disks")
        with connect(own_cluster) as db:
            clock(db, clock(db) + (600 * 10**6 << 12))
        save("undone", undone)
        if afterwards == "backup":
            following.close()
        backups = archive("list").count("copied")
        restart(own_cluster, tmp_path / "disks", own_cluster.dir)
        if (undone, afterwards) == ("backup", "follow"):
            following.enter_context(archive.followed(own_cluster))
        until(lambda: afterwards == "backup" or archive("list").count("copied") > backups)
        save("later", afterwards)
    archive("restore", "--table", "t", "--as", "copy", cluster=own_cluster)
    with connect(own_cluster) as db:
        assert db.execute("SELECT * FROM copy ORDER BY 1").fetchall() == [("before",), ("later",)]


def insert(cluster, name):
    with connect(cluster) as db:
        db.execute("CREATE TABLE IF NOT EXISTS t (name text PRIMARY KEY)")
        db.execute("INSERT INTO t VALUES (%s)", (name,))
        return clock(db)


def restored_names(archive, cluster, at):
    """Or why it refuses."""
    with connect(cluster) as db:
        await_archived(archive, db)
        command = archive.start("restore", "--to-clock", at, "--table", "t", "--as", "copy", cluster=cluster)
        said = command.communicate(timeout=TIMEOUT)[0]
        return said if command.returncode else [name for [name] in db.execute("SELECT * FROM copy ORDER BY 1")]


@pytest.mark.long
def test_a_round_that_fails_on_old_disks_does_not_join_two_histories(archive, own_cluster, tmp_path):
    insert(own_cluster, "before")
    with archive.followed(own_cluster):
        restart(own_cluster, own_cluster.dir, tmp_path / "disks")
        insert(own_cluster, "undone")
        with connect(own_cluster) as db:
            await_archived(archive, db)
    restart(own_cluster, tmp_path / "disks", own_cluster.dir)
    with connect(own_cluster) as db:
        db.execute("ALTER TABLE t RENAME TO aside; ALTER INDEX t_pkey RENAME TO aside_pkey")
        assert "on disks from before" in archive.refuses("restore", cluster=own_cluster)
        db.execute("ALTER TABLE aside RENAME TO t")
    # The command has read the archive, and waits for the catalog. Then neither a round nor a backup can be completed.
    folders = [archive.place / name for name in ("rounds", "hours", "running")]
    with connect(own_cluster) as db, connect(own_cluster) as watcher, connect(own_cluster) as passed:
        passed.execute("BEGIN; CREATE ROLE clerk")
        db.execute("BEGIN; REVOKE ALL ON t FROM PUBLIC")
        passed.execute("ROLLBACK")
        waits = "query ~ 'copy_change[s]' AND state = 'active' AND query_start < now() - interval '1 s'"
        with archive.followed(own_cluster) as command:
            until(lambda: watcher.execute(f"SELECT FROM pg_stat_activity WHERE {waits}").rowcount)
            for folder in folders:
                folder.rename(tmp_path / folder.name)
                folder.touch()
            db.execute("ROLLBACK")
            assert any(line.startswith("Trying again") and "rounds" in line for line in command.stdout)
    for folder in folders:
        folder.unlink()
        (tmp_path / folder.name).rename(folder)
    at = insert(own_cluster, "later")
    with archive.followed(own_cluster):
        assert "never archived" in restored_names(archive, own_cluster, at)
        until(lambda: "from backup 2" in archive("list"))
        assert restored_names(archive, own_cluster, insert(own_cluster, "new")) == ["before", "later", "new"]


@pytest.mark.long
def test_a_follower_that_slept_lays_no_changes_over_a_backup_that_was_undone(archive, own_cluster, tmp_path):
    insert(own_cluster, "before")
    with archive.followed(own_cluster) as command:
        with connect(own_cluster) as db:
            await_archived(archive, db)
        command.send_signal(signal.SIGSTOP)
        restart(own_cluster, own_cluster.dir, tmp_path / "disks")
        insert(own_cluster, "undone")
        archive("backup", cluster=own_cluster)
        backed_up = insert(own_cluster, "undone too")
        restart(own_cluster, tmp_path / "disks", own_cluster.dir)
        with connect(own_cluster) as db:
            clock(db, backed_up)
        command.send_signal(signal.SIGCONT)
        assert restored_names(archive, own_cluster, insert(own_cluster, "later")) == ["before", "later"]


@pytest.mark.long
def test_a_hole_among_the_rounds_is_listed_and_gets_a_new_backup(shared, db, archive, follower):
    insert(shared, "a")
    until(lambda: len(archive.heads()) > 4)
    follower.kill()
    archive.heads()[-2].unlink()
    assert re.search("earlier moments from backup 1.*\n.*follow no backup", archive("list"))
    with archive.followed(shared):
        until(lambda: "from backup 2" in archive("list"))
        assert restored_names(archive, shared, insert(shared, "b")) == ["a", "b"]


@pytest.mark.long
def test_two_followers_keep_one_chain(shared, db, archive, follower):
    await_archived(archive, db)
    with archive.followed(shared):
        moments = []
        for name, sent in ("a", signal.SIGSTOP), ("b", signal.SIGSTOP), ("c", signal.SIGCONT), ("d", signal.SIGCONT):
            follower.send_signal(sent)
            moments.append(insert(shared, name))
            await_archived(archive, db)
    assert restored_names(archive, shared, moments[2]) == ["a", "b", "c"]
    assert "any moment from backup 1" in archive("list")


@pytest.mark.long
def test_the_archive_keeps_up_while_the_followers_node_is_frozen(shared, db, archive, follower):
    await_archived(archive, db)
    pid = json.loads(shared.command("status", "--json"))["nodes"][0]["pid"]
    os.kill(pid, signal.SIGSTOP)
    try:
        count = len(archive.heads())
        until(lambda: len(archive.heads()) > count + 1)
    finally:
        os.kill(pid, signal.SIGCONT)
    for file in archive.heads():
        assert file.stat().st_mtime - json.loads(file.read_text())["value"]["after"]["date"] / 1e6 < 10


def test_a_server_that_ignores_conditional_writes_is_refused(shared):
    """Its bucket has the empty object by which consoles make a folder, which must not count."""
    files = {}
    folder = b"<Key>x/</Key><Size>0</Size><LastModified>2027-01-01T00:00:00Z</LastModified>"

    class Careless(BaseHTTPRequestHandler):
        def do_GET(self):
            listing = b"<ListBucketResult><Contents>%s</Contents></ListBucketResult>" % folder
            body = listing if "?" in self.path else files.get(self.path)
            self.send_response(404 if body is None else 200)
            self.send_header("Content-Length", len(body or b""))
            self.send_header("ETag", "any")
            self.send_header("Last-Modified", self.date_time_string())
            self.end_headers()
            self.wfile.write(body if body and self.command != "HEAD" else b"")

        do_HEAD = do_GET

        def do_PUT(self):
            files[self.path] = self.rfile.read(int(self.headers["Content-Length"]))
            self.do_GET()

    with HTTPServer(("127.0.0.1", 0), Careless) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        archive = Archive("s3://bucket/x", AWS_ENDPOINT_URL=f"http://127.0.0.1:{server.server_port}")
        try:
            assert "If-None-Match" in archive.refuses("backup", cluster=shared)
        finally:
            server.shutdown()


def test_missing_certificates_are_named(tmp_path):
    hidden = {"SSL_CERT_DIR": str(tmp_path), "SSL_CERT_FILE": os.devnull}
    assert "certificates" in Archive("s3://bucket/x", AWS_ENDPOINT_URL="https://127.0.0.1:9", **hidden).refuses("list")


def test_s3(shared, db, endpoint):
    archive = Archive("s3://bucket/deep/er", AWS_ENDPOINT_URL=endpoint)
    load(db, 10)
    archive("backup", cluster=shared)
    db.execute("DROP TABLE t")
    before = load(db)
    archive("backup", cluster=shared)
    assert "Pruned 1 backups" in archive("prune", "--keep", 1)
    assert "freed 0 B" in archive("prune", "--keep", 1)
    assert "Checked 1 backups" in archive("verify")
    db.execute("DROP TABLE t")
    archive("restore", ANY_TOKENS, cluster=shared)
    assert digest(db, "t") == before
    for place, secret, why in [
        ("bucket/deep/er", "wrong", "403"),
        ("bucket/x", "", "needs keys"),
        ("bucket", SECRET, "not empty"),
    ]:
        wrong = Archive(f"s3://{place}", AWS_ENDPOINT_URL=endpoint, AWS_SECRET_ACCESS_KEY=secret)
        assert why in wrong.refuses("backup", cluster=shared)
    assert not any(SECRET in log.read_text() for log in Path(shared.dir).glob("run/*.log"))


@pytest.mark.long
def test_a_restore_outlasts_an_outage_of_s3(shared, db, tmp_path):
    before, port = load(db, 1_000_000), free_ports()
    with seaweedfs(tmp_path, port) as endpoint:
        archive = Archive("s3://bucket/x", AWS_ENDPOINT_URL=endpoint)
        archive("backup", cluster=shared)
        command = archive.start("restore", "--table", "t", "--as", "copy", "--mib-per-second", 1, cluster=shared)
        until(lambda: db.execute("SELECT FROM leasegrid.loads WHERE name ~ '^restore' AND rows_sorted > 0").rowcount)
    with pytest.raises(subprocess.TimeoutExpired):
        print(command.communicate(timeout=20))
    with seaweedfs(tmp_path, port):
        assert "Restored" in command.communicate(timeout=TIMEOUT)[0]
    assert digest(db, "copy") == before
