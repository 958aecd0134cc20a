"""`leasegrid import`, with files that DuckDB and spreadsheets write."""

import subprocess
from datetime import UTC, date, datetime, time
from decimal import Decimal
from uuid import UUID

import duckdb
import pytest
from conftest import PROGRAM


def attempt(cluster, *args):
    return subprocess.run([PROGRAM, "import", "--dir", cluster.dir, *args], capture_output=True, text=True, timeout=300)


@pytest.fixture
def crates(db):
    db.execute("CREATE TABLE crates (crate_id int PRIMARY KEY, label text DEFAULT 'none')")
    yield
    db.execute("DROP TABLE crates")


def test_a_directory_loads_once_but_for_its_bad_file(cluster, db, crates, tmp_path):
    for nth, name in enumerate(["a.parquet", "b.csv"]):
        duckdb.sql(
            f"COPY (SELECT 'x' AS label, 2 * n + {nth} AS crate_id FROM range(120000) t(n)) TO '{tmp_path / name}'"
        )
    (tmp_path / "c.tsv").write_text("\ufeffCrate ID\r\n-1\r\n")
    (tmp_path / "d.csv").write_text("crate_id,label\n-2,fine\nthree,bad\n")
    (tmp_path / "_SUCCESS").touch()
    done = attempt(cluster, "crates", tmp_path, tmp_path / "b.csv")
    assert (done.returncode, done.stdout) == (1, "Imported 240001 rows from 3 of 4 files.\n")
    assert "d.csv: FAILED: COPY crates, line 3, column crate_id" in done.stderr
    totals = db.execute("SELECT label, count(*), min(crate_id), max(crate_id) FROM crates GROUP BY 1 ORDER BY 1")
    assert totals.fetchall() == [("none", 1, -1, -1), ("x", 240000, 0, 239999)]


@pytest.mark.parametrize(
    ("text", "cure"), [("crate_id;label\n1;a\n", ["--delimiter", ";"]), ("1,a\n", ["--no-header"])]
)
def test_a_refusal_names_the_option_that_loads_the_file(cluster, db, crates, tmp_path, text, cure):
    (file := tmp_path / "crates.csv").write_text(text)
    refused = attempt(cluster, "crates", file)
    assert refused.returncode == 1 and cure[0] in refused.stderr
    cluster.command("import", "crates", file, *cure)
    assert db.execute("SELECT * FROM crates").fetchall() == [(1, "a")]


@pytest.mark.parametrize("compression", ["snappy", "gzip", "zstd", "brotli"])
def test_parquet_values_arrive_unchanged(cluster, db, tmp_path, compression):
    values = {
        "uuid": ("'00000000-0000-0000-0000-00000000002a'::uuid", UUID(int=42)),
        "bytea": (r"'\x00\xFF'::blob", b"\x00\xff"),
        "text": ("'\\N\t\n'", "\\N\t\n"),
        "numeric": ("12345678901234567890.12::decimal(30, 2)", Decimal("12345678901234567890.12")),
        "float8": ("'-inf'::double", float("-inf")),
        "date": ("DATE '1999-12-31'", date(1999, 12, 31)),
        "timestamptz": ("TIMESTAMPTZ '2027-01-01 02:00:00.5+02'", datetime(2027, 1, 1, 0, 0, 0, 500000, UTC)),
        "text[]": ("['a,b', NULL, 'NULL', '']", ["a,b", None, "NULL", ""]),
        "bool": ("true", True),
        "time": ("TIME '23:59:59.000001'", time(23, 59, 59, 1)),
    }
    row = ", ".join(f"{written} AS c{nth}" for nth, (written, _) in enumerate(values.values()))
    nulls, file = ", ".join(["NULL"] * len(values)), tmp_path / "kinds.parquet"
    duckdb.sql(f"COPY (SELECT {row} UNION ALL SELECT {nulls}) TO '{file}' (COMPRESSION {compression})")
    db.execute(f"CREATE TABLE kinds_{compression} ({', '.join(f'c{nth} {ty}' for nth, ty in enumerate(values))})")
    cluster.command("import", f"kinds_{compression}", file)
    rows = db.execute(f"SELECT * FROM kinds_{compression} ORDER BY 1").fetchall()
    db.execute(f"DROP TABLE kinds_{compression}")
    assert rows == [tuple(read for _, read in values.values()), (None,) * len(values)]


def test_wide_parquet_values_are_read_a_few_at_a_time(cluster, db, tmp_path):
    """A batch of 1,024 would pass the 2 GiB at which Arrow's strings end. The cluster refuses the first row."""
    duckdb.sql(f"COPY (SELECT repeat('x', 2200000) v FROM range(1100)) TO '{tmp_path}/v.parquet' (COMPRESSION zstd)")
    db.execute("CREATE TABLE wide (v varchar(9))")
    said = attempt(cluster, "wide", tmp_path / "v.parquet").stderr
    db.execute("DROP TABLE wide")
    assert "too long for type" in said, said


@pytest.fixture
def stored(cluster, db):
    """Imports a file into a column `v` of some type. Returns its values as text, or else what the command said."""

    def load(ty, file, *options):
        db.execute(f"CREATE TABLE intake.t (id serial PRIMARY KEY, v {ty})")
        done = attempt(cluster, "intake.t", file, *options)
        values = [value for (value,) in db.execute("SELECT v::text FROM intake.t ORDER BY id")]
        db.execute("DROP TABLE intake.t")
        return done.stderr if done.returncode and not values else values

    db.execute("""CREATE SCHEMA intake; CREATE DOMAIN intake.id AS uuid; CREATE DOMAIN intake.blobs AS bytea[];
        CREATE TYPE intake.mark AS ENUM ('', 'x'); CREATE TYPE intake.mood AS ENUM ('x')""")
    yield load
    db.execute("DROP SCHEMA intake CASCADE")


def test_parquet_values_keep_their_meaning_in_other_types(stored, tmp_path):
    uuid, file = str(UUID(bytes=b"0123456789abcdef")), tmp_path / "v.parquet"
    for written, ty, expected in [
        (f"'{uuid}'::uuid", "text", [uuid]),
        (f"'{uuid}'::uuid", "intake.id", [uuid]),
        (r"['\x5Cx41'::blob]", "intake.blobs", [r'{"\\x5c783431"}']),
        ("[1073741824::float]", "float8[]", ["{1073741824}"]),
        ("'0044-03-15 (BC)'::date", "date", ["0044-03-15 BC"]),
        ("'0044-03-15 (BC) 12:00:00'::timestamp", "timestamp", ["0044-03-15 12:00:00 BC"]),
        ("'12345-01-02'::timestamp_ms", "timestamp", ["12345-01-02 00:00:00"]),
        ("['infinity'::date, '-infinity']", "date[]", ["{infinity,-infinity}"]),
        ("['infinity'::timestamptz, '-infinity']", "timestamptz[]", ["{infinity,-infinity}"]),
        ("'1969-12-31 23:59:59.9999996'::timestamp_ns", "timestamp", ["1970-01-01 00:00:00"]),
        ("86400000", "interval", "what its numbers mean"),
        ("[['a']]", "text[]", "one dimension"),
        ("'01/02/2027'", "date", "--date-order"),
    ]:
        duckdb.sql(f"COPY (SELECT {written} AS v) TO '{file}'")
        got = stored(ty, file)
        assert got == expected if isinstance(expected, list) else expected in got, written


def test_parquet_can_hold_the_end_of_a_day(cluster, db, tmp_path):
    duckdb.sql(f"COPY (SELECT TIME '24:00:00' v) TO '{tmp_path}/v.parquet'")
    db.execute("CREATE TABLE closing (v time)")
    cluster.command("import", "closing", tmp_path / "v.parquet")
    assert db.execute("SELECT v::text FROM closing").fetchall() == [("24:00:00",)]
    db.execute("DROP TABLE closing")


def test_a_url_that_asks_for_a_checked_certificate_is_refused_by_name(tmp_path):
    command = [PROGRAM, "import", "--url", "postgresql://u:p@127.0.0.1:1/d?sslmode=verify-full", "t", tmp_path]
    assert "sslmode=require" in subprocess.run(command, capture_output=True, text=True).stderr


def test_csv_fields_keep_their_meaning(stored, tmp_path):
    for text, ty, options, expected in [
        ('5" pipe\n"a,""b""\nc"\n6""\n', "text", [], ['5" pipe', 'a,"b"\nc', '6""']),
        ('a\n"5 pipe\nb\n"6 pipe\n', "text", [], "line 3: a field goes on after its closing quote"),
        ('"a\nb"\nc,d\n', "text", [], "line 4"),
        ('""\nx', "intake.mark", [], ["", "x"]),
        ('""\nx', "intake.mood", [], [None, "x"]),
        ('""\n', '"char"', [], [""]),
        ('1\n""', "int", [], ["1", None]),
        ('""\nNA\n"NA"\n', "int", ["--null", "NA"], [None] * 3),
        ('""\nNA\n"NA"\n', "text", ["--null", "NA"], ["", None, "NA"]),
        ("01/01/2027\n01/02/2027\n", "date", [], '"01/02/2027" may have its day or its month first'),
        ('"1.2.2027 10:00"\n', "timestamp", [], "--date-order"),
        ('"{""01/02/2027 10:00""}"\n', "timestamp[]", [], "--date-order"),
        ("01/02/2027\n", "date", ["--date-order", "dmy"], ["2027-02-01"]),
        ("01/02/2027\n", "date", ["--date-order", "mdy"], ["2027-01-02"]),
        ("01/02/2027\n01/13/2027\n", "date", [], ["2027-01-02", "2027-01-13"]),
        ("01/02/2027\n13/02/2027\n", "date", [], "--date-order"),
    ]:
        (file := tmp_path / "v.csv").write_text('\ufeff"v"\n' + text)
        got = stored(ty, file, *options)
        assert got == expected if isinstance(expected, list) else expected in got, text
