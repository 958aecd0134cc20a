"""psql describes a schema just as it does on PostgreSQL, and pgbench runs unchanged."""

import re
from subprocess import STDOUT

import pytest
from conftest import PG_BIN, run

SCHEMA = """
CREATE TABLE psql_orders (
    id serial PRIMARY KEY, code varchar(20) NOT NULL UNIQUE, total numeric(10,2), tags text[],
    placed timestamptz DEFAULT now(), line bigint GENERATED ALWAYS AS IDENTITY, CHECK (id > 0)
);
CREATE INDEX ON psql_orders (total, placed);
CREATE VIEW psql_totals AS SELECT id, total FROM psql_orders;
"""


def psql(url, *commands, **options):
    arguments = [part for command in commands for part in ("-c", command)]
    return run(PG_BIN / "psql", "-XAt", "-v", "ON_ERROR_STOP=1", url, *arguments, **options)


@pytest.fixture(scope="module")
def both(cluster, postgres_url):
    for url in (cluster.urls[0], postgres_url):
        psql(url, SCHEMA)
    return cluster.urls[1], postgres_url


@pytest.mark.parametrize(
    "command",
    [
        r"\d psql_orders",
        r"\d psql_totals",
        r"\d psql_orders_pkey",
        r"\d psql_orders_id_seq",
        r"\dt psql_*",
        r"\di psql_*",
        r"\dv psql_*",
        r"\ds psql_*",
        "SELECT column_name, data_type, is_nullable, numeric_precision, character_maximum_length, udt_name"
        " FROM information_schema.columns WHERE table_name = 'psql_orders' ORDER BY ordinal_position",
        "SELECT i.indexrelid::regclass, a.attname FROM pg_index i JOIN pg_attribute a ON a.attrelid = i.indrelid"
        " AND a.attnum = i.indkey[0] WHERE i.indrelid = 'psql_orders'::regclass ORDER BY 2",
    ],
)
def test_descriptions_match_postgresql(both, command):
    def described(url):
        owner = psql(url, "SELECT current_user").strip()
        return run(PG_BIN / "psql", "-XA", url, "-c", command).replace(f"|{owner}", "|OWNER")

    ours, theirs = map(described, both)
    assert ours == theirs and len(ours.splitlines()) > 2


@pytest.mark.parametrize(
    ("command", "expected"),
    [(r"\l", "leasegrid"), (r"\dn", "public"), (r"\du", "Superuser"), (r"\d", "psql_totals"), (r"\dp", "psql_orders")]
    + [(r"\d+ psql_orders", "numeric(10,2)"), (r"\d+ psql_totals", "total"), (r"\dt+", "psql_orders")]
    + [(r"\l+", "pg_default"), (r"\db+", "pg_default")],
)
def test_listings(both, command, expected):
    assert expected in psql(both[0], command)


def test_there_are_no_extensions(url):
    assert psql(url, r"\dx") == ""


def test_a_dump_from_postgresql_restores(own_cluster, postgres_url):
    source, url = postgres_url.removesuffix("postgres") + "dumped", own_cluster.urls[0]
    psql(postgres_url, "CREATE DATABASE dumped")
    insert = "INSERT INTO psql_orders (code, tags) VALUES ('{}', '{{a,b}}') RETURNING id, line"
    psql(source, SCHEMA, insert.format("first"))
    dump = run(PG_BIN / "pg_dump", "--no-owner", source)
    assert "ADD GENERATED ALWAYS AS IDENTITY" in dump
    run(PG_BIN / "psql", "-X", "-v", "ON_ERROR_STOP=1", url, input=dump)
    for command in (insert.format("second"), "SELECT id, code, tags FROM psql_orders ORDER BY 1", r"\d psql_orders"):
        assert psql(url, command) == psql(source, command)


def test_a_leased_update(url):
    psql(url, "CREATE TABLE psql_leased (id int PRIMARY KEY, n int)", "INSERT INTO psql_leased VALUES (1, 0)")
    update = "UPDATE psql_leased SET n = n + 1 WHERE id = 1 RETURNING n"
    lines = psql(url, "SELECT lease_acquire('psql_leased', 1) > 0", update, "SELECT lease_release()").splitlines()
    assert lines == ["t", "1", "UPDATE 1", "1"]


def test_copy_loads_a_spreadsheets_file_or_nothing(url, tmp_path):
    psql(url, "CREATE TABLE psql_copied (id int PRIMARY KEY, note text, day date)")
    good = '\ufeffid;note;day\r\n1;"a;b";2027-01-05\r\n2;"say ""é""";\r\n\r\n'
    (tmp_path / "bad.csv").write_text(good + "3;c;2027-02-30\r\n")
    (tmp_path / "good.csv").write_text(good)
    with pytest.raises(AssertionError, match="line 5, column day: date/time field value out of range"):
        psql(url, r"\copy psql_copied FROM bad.csv csv header delimiter ';'", cwd=tmp_path)
    psql(url, r"\copy psql_copied FROM good.csv csv header delimiter ';'", cwd=tmp_path)
    copied = psql(url, "COPY (SELECT * FROM psql_copied ORDER BY id) TO STDOUT (FORMAT csv)")
    assert copied == '1,a;b,2027-01-05\n2,"say ""é""",\n'


@pytest.mark.parametrize("rows", [10, 20_000, 150_000])
@pytest.mark.parametrize(
    ("bad", "cause"),
    [("-1,,1,", "not-null"), ("-1,x,-1,", "check constraint"), ("3,x,1,", "_pkey"), ("-1,c3,1,", "_code_key")],
)
def test_a_broken_constraint_names_its_line(url, rows, bad, cause):
    table = "psql_lines (id int PRIMARY KEY, code text NOT NULL UNIQUE, n int CHECK (n > 0), note text)"
    psql(url, "DROP TABLE IF EXISTS psql_lines", f"CREATE TABLE {table}")
    good = [f"{id},c{id},1," for id in range(1, rows)]
    data = "\n".join(["id,code,n,note", '0,c0,1,"two\nlines"', "", *good, bad, "-2,last,1,"])
    with pytest.raises(AssertionError, match=f"line {rows + 4}: .*{cause}"):
        psql(url, "COPY psql_lines FROM STDIN csv header", input=data)
    assert psql(url, "SELECT count(*) FROM psql_lines") == "0\n"


@pytest.fixture(scope="module")
def pgbench_url(cluster):
    run(PG_BIN / "pgbench", "-i", "-s", "2", cluster.urls[2])
    return cluster.urls[3]


@pytest.mark.parametrize("mode", ["simple", "extended", "prepared"])
@pytest.mark.parametrize("script", ["tpcb-like", "simple-update", "select-only"])
def test_pgbench(pgbench_url, mode, script):
    def totals():
        sums = "SELECT sum(abalance) FROM pgbench_accounts", "SELECT coalesce(sum(delta), 0) FROM pgbench_history"
        return [int(total) for total in psql(pgbench_url, *sums).split()]

    before, _ = totals()
    report = run(
        PG_BIN / "pgbench",
        "-M",
        mode,
        "-b",
        script,
        "-c",
        "8",
        "-t",
        "25",
        "--verbose-errors",
        pgbench_url,
        stderr=STDOUT,
    )
    assert re.search(r"processed: 200/200\n.*failed transactions: 0 ", report), report
    # pgbench empties the history before each run.
    after, deltas = totals()
    assert after - before == deltas
