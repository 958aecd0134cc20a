#!/usr/bin/env python3
"""Times TPC-H, or the main job's join, on Leasegrid and on other engines, and compares their answers.

Usage: queries.py URL tpch SCALE [ENGINE ...]    loads TPC-H into the cluster unless it is there
       queries.py URL main-job [ENGINE ...]      uses the tables that `leasegrid bench main-job` loaded

ENGINE is duckdb, spark or trino. Needs psycopg, duckdb and tpchgen-cli; for spark, pyspark; for trino, its
Python client, Java, and TRINO_HOME. DuckDB reads its own database file, and the other two read Parquet files
that they have analysed. Engines take turns at each query, and the best run after the first counts.
"""

import contextlib
import math
import os
import re
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from pathlib import Path

import duckdb
import psycopg

Rows = Sequence[Sequence[object]]
Engine = Callable[[str], Rows]
ROOT = Path(__file__).resolve().parents[2]
TPCH = ROOT / "crates/leasegrid/tests/tpch"
MEMORY = os.environ.get("MEMORY", "10g")
RUNS = int(os.environ.get("RUNS", "3"))
EXPORTS = 16
MAIN_JOB_TABLES = {
    "bench_shipments": "id, customer_id, manifest, version, balance_cents",
    "bench_events": "shipment_id, seq, parcel",
    "bench_customers": "id, region",
}


def generate_tpch(duck: duckdb.DuckDBPyConnection, scale: str, work: Path) -> list[str]:
    schema = (TPCH / "schema.sql").read_text()
    tables: list[str] = re.findall(r"CREATE TABLE (\w+)", schema)
    duck.execute(re.sub(r",\s*PRIMARY KEY \(.*?\)| PRIMARY KEY", "", schema))
    run_program("tpchgen-cli", "csv", "-s", scale, "--output-dir", str(work))
    for table in tables:
        duck.execute(f"COPY {table} FROM '{work}/{table}.csv' (HEADER)")
    return tables


def load_tpch(url: str, tables: list[str], work: Path) -> None:
    """One COPY for each table, since only the first into an empty table may be of any size."""
    with psycopg.connect(url) as ours:
        if ours.execute("SELECT FROM pg_class WHERE relname = 'lineitem'").rowcount > 0:
            return
        ours.execute((TPCH / "schema.sql").read_text())
    for table in tables:
        psql(url, f"\\copy {table} FROM '{work}/{table}.csv' (FORMAT csv, HEADER)")


def run_program(*command: str) -> str:
    """Returns its output, or raises with what it wrote to standard error."""
    done = subprocess.run(command, check=False, capture_output=True, text=True)
    if done.returncode:
        raise RuntimeError(f"{' '.join(command)} exited with {done.returncode}: {done.stderr}")
    return done.stdout


def psql(url: str, command: str) -> None:
    run_program("psql", "-Xq", "-v", "VERBOSITY=verbose", url, "-c", command)


def main_job_join() -> str:
    source = (ROOT / "crates/bench/src/main_job/analyst.rs").read_text()
    join: str = re.findall(r'const JOIN: &str = "(.*?)";', source, re.DOTALL)[0]
    return join + " ORDER BY 1"


def export_main_job(url: str, duck: duckdb.DuckDBPyConnection, work: Path) -> list[str]:
    """In stretches of the key, all at once, since one connection formats its rows on one thread."""
    with psycopg.connect(url) as ours, ThreadPoolExecutor(EXPORTS) as pool:
        for table, columns in MAIN_JOB_TABLES.items():
            key = columns.split(",")[0]
            step = ours.execute(f"SELECT max({key}) FROM {table}").fetchall()[0][0] // EXPORTS + 1
            copies = (
                f"\\copy (SELECT {columns} FROM {table} WHERE {key} >= {nth * step} AND {key} < {(nth + 1) * step})"
                f" TO '{work}/{table}-{nth:02}.csv' (FORMAT csv, HEADER)"
                for nth in range(EXPORTS)
            )
            list(pool.map(psql, [url] * EXPORTS, copies))
            duck.execute(f"CREATE TABLE {table} AS FROM read_csv('{work}/{table}-*.csv') ORDER BY {key}")
    return list(MAIN_JOB_TABLES)


def start_spark(duck: duckdb.DuckDBPyConnection, tables: list[str], work: Path) -> Engine:
    from pyspark.sql import SparkSession

    settings: dict[str, bool | float | str | None] = {
        "spark.driver.memory": MEMORY,
        "spark.driver.host": "127.0.0.1",
        "spark.driver.bindAddress": "127.0.0.1",
        "spark.local.dir": str(work),
        "spark.sql.warehouse.dir": str(work / "spark"),
        "spark.sql.cbo.enabled": "true",
        "spark.sql.cbo.joinReorder.enabled": "true",
        "spark.sql.shuffle.partitions": "64",
        "spark.sql.autoBroadcastJoinThreshold": "64m",
        "spark.sql.files.maxPartitionBytes": "32m",
        "spark.ui.enabled": "false",
        "spark.ui.showConsoleProgress": "false",
    }
    spark = SparkSession.builder.master("local[*]").config(map=settings).getOrCreate()
    spark.sparkContext.setLogLevel("ERROR")
    for table in tables:
        spark.catalog.createTable(table, path=str(parquet(duck, table, work)), source="parquet")
        spark.sql(f"ANALYZE TABLE {table} COMPUTE STATISTICS FOR ALL COLUMNS")
    return lambda query: spark.sql(query.replace("strpos(", "instr(")).collect()


@contextlib.contextmanager
def start_trino(duck: duckdb.DuckDBPyConnection, tables: list[str], work: Path) -> Iterator[Engine]:
    import trino

    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    home, directory, heap = Path(os.environ["TRINO_HOME"]), work / "trino", int(MEMORY.rstrip("g"))
    (directory / "etc/catalog").mkdir(parents=True)
    (directory / "etc/catalog/hive.properties").write_text(
        f"connector.name=hive\nhive.metastore=file\nhive.metastore.catalog.dir=file://{directory}/metastore\n"
        "hive.metastore-cache-ttl=1h\nhive.file-status-cache-tables=*\n"
    )
    (directory / "etc/config.properties").write_text(
        f"node.environment=compare\nnode.bind-ip=127.0.0.1\nnode.internal-address=127.0.0.1\nplugin.dir={home}/plugin\n"
        f"http-server.http.port={port}\ndiscovery.uri=http://127.0.0.1:{port}\n"
        f"query.max-memory-per-node={heap * 0.8}GB\nmemory.heap-headroom-per-node={heap * 0.15}GB\n"
    )
    java = ["java", f"-Xmx{MEMORY}", "-XX:G1HeapRegionSize=32M", "-XX:ReservedCodeCacheSize=512M"]
    java += ["-Djdk.attach.allowAttachSelf=true", "-Dconfig=etc/config.properties", "-cp", f"{home}/lib/*"]
    with (directory / "log").open("w") as log:
        server = subprocess.Popen([*java, "io.trino.server.TrinoServer"], cwd=directory, stdout=log, stderr=log)
    try:
        while "SERVER STARTED" not in (logged := (directory / "log").read_text()):
            if server.poll() is not None:
                raise SystemExit(f"Trino did not start:\n{logged[-4000:]}")
            time.sleep(1)
        connection = trino.dbapi.Connection("127.0.0.1", port, user="compare", catalog="hive", schema="compare")

        def run(query: str) -> Rows:
            """Trino finds itself as a worker only some seconds after it has started."""
            deadline = time.monotonic() + 120
            while True:
                try:
                    rows: Rows = connection.cursor().execute(query).fetchall()
                    return rows
                except trino.exceptions.TrinoQueryError as error:
                    if error.error_name != "NO_NODES_AVAILABLE" or time.monotonic() > deadline:
                        raise
                    time.sleep(1)

        run("CREATE SCHEMA compare")
        for table in tables:
            columns = ", ".join(f"{name} {kind}" for name, kind, *_ in duck.execute(f"DESCRIBE {table}").fetchall())
            place = parquet(duck, table, work)
            run(f"CREATE TABLE {table} ({columns}) WITH (format = 'PARQUET', external_location = 'file://{place}')")
            run(f"ANALYZE {table}")
        yield run
    finally:
        server.kill()


def parquet(duck: duckdb.DuckDBPyConnection, table: str, work: Path) -> Path:
    directory = work / table
    if not directory.exists():
        directory.mkdir()
        duck.execute(f"COPY {table} TO '{directory}/all.parquet'")
    return directory


def agree(a: Rows, b: Rows) -> bool:
    """The other engines divide in floating point, or round a quotient to the decimals that they show."""

    def same(x: object, y: object) -> bool:
        if isinstance(x, Decimal | int) and isinstance(y, Decimal | int | float):
            is_rounded = isinstance(x, Decimal) and isinstance(y, Decimal) and x.quantize(y) == y
            return is_rounded or math.isclose(x, y, rel_tol=1e-12, abs_tol=1e-6)
        return x == y

    return len(a) == len(b) and all(
        same(x, y) for left, right in zip(a, b, strict=True) for x, y in zip(left, right, strict=True)
    )


def compare(engines: dict[str, Engine], queries: list[str]) -> bool:
    print("query", *engines, sep="\t")
    totals, all_agree = dict.fromkeys(engines, 0.0), True
    for number, query in enumerate(queries, 1):
        best = dict.fromkeys(engines, math.inf)
        answers = {name: run(query) for name, run in engines.items()}
        for _ in range(RUNS):
            for name, run in engines.items():
                started = time.perf_counter()
                run(query)
                best[name] = min(best[name], time.perf_counter() - started)
        differing = [f"{name} differs" for name in engines if not agree(answers["leasegrid"], answers[name])]
        print(number, *(f"{seconds:.3f}" for seconds in best.values()), *differing, sep="\t", flush=True)
        totals = {name: totals[name] + best[name] for name in engines}
        all_agree &= not differing
    print("total", *(f"{seconds:.3f}" for seconds in totals.values()), sep="\t")
    return all_agree


def main(url: str, workload: str, *rest: str) -> int:
    ours = psycopg.connect(url, autocommit=True)
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as servers:
        work, loading = Path(directory), []
        duck = duckdb.connect(work / "duck.db", config={"memory_limit": MEMORY + "b"})
        if workload == "tpch":
            tables = generate_tpch(duck, rest[0], work)
            loading.append(servers.enter_context(ThreadPoolExecutor()).submit(load_tpch, url, tables, work))
            queries = (TPCH / "queries.sql").read_text().split(";\n")[:-1]
        else:
            tables = export_main_job(url, duck, work)
            queries = [main_job_join()]
            ours.execute("SET leasegrid.workers = 64")
        duck.execute("CHECKPOINT")
        engines: dict[str, Engine] = {"leasegrid": lambda query: ours.execute(query).fetchall()}
        if "duckdb" in rest:
            engines["duckdb"] = lambda query: duck.execute(query).fetchall()
        if "spark" in rest:
            engines["spark"] = start_spark(duck, tables, work)
        if "trino" in rest:
            engines["trino"] = servers.enter_context(start_trino(duck, tables, work))
        for load in loading:
            load.result()
        for text in work.glob("*.csv"):
            text.unlink()
        return int(not compare(engines, queries))


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
