"""`leasegrid import`, with files that DuckDB and spreadsheets write."""

import subprocess
from datetime import UTC, date, datetime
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


@pytest.mark.parametrize("compression", ["snappy", "gzip", "zstd"])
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
    }
    row = ", ".join(f"{written} AS c{nth}" for nth, (written, _) in enumerate(values.values()))
    nulls, file = ", ".join(["NULL"] * len(values)), tmp_path / "kinds.parquet"
    duckdb.sql(f"COPY (SELECT {row} UNION ALL SELECT {nulls}) TO '{file}' (COMPRESSION {compression})")
    db.execute(f"CREATE TABLE kinds_{compression} ({', '.join(f'c{nth} {ty}' for nth, ty in enumerate(values))})")
    cluster.command("import", f"kinds_{compression}", file)
    rows = db.execute(f"SELECT * FROM kinds_{compression} ORDER BY 1").fetchall()
    db.execute(f"DROP TABLE kinds_{compression}")
    assert rows == [tuple(read for _, read in values.values()), (None,) * len(values)]
