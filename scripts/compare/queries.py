#!/usr/bin/env python3
"""Times TPC-H, or the main job's join, on Leasegrid and on other engines, and compares their answers.

Usage: queries.py URL tpch SCALE [ENGINE ...]    loads TPC-H into the cluster unless it is there
       queries.py URL main-job [ENGINE ...]      uses the tables that `leasegrid bench main-job` loaded

ENGINE is duckdb or spark. Needs psycopg, duckdb, tpchgen-cli and, for spark, pyspark. DuckDB reads its own
database file, and Spark reads Parquet files. Engines take turns at each query, and the best run counts.
"""

import math
import os
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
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
MAIN_JOB_TABLES = {
    "bench_shipments": "id, customer_id, manifest, version, balance_cents",
    "bench_events": "shipment_id, seq, parcel",
    "bench_customers": "id, region",
}


def load_tpch(url: str, duck: duckdb.DuckDBPyConnection, scale: str, work: Path) -> list[str]:
    schema = (TPCH / "schema.sql").read_text()
    tables = re.findall(r"CREATE TABLE (\w+)", schema)
    with psycopg.connect(url) as ours:
        is_loaded = ours.execute("SELECT FROM pg_class WHERE relname = 'lineitem'").rowcount > 0
        if not is_loaded:
            ours.execute(schema)
    duck.execute(re.sub(r",\s*PRIMARY KEY \(.*?\)| PRIMARY KEY", "", schema))

    for table in tables:
        subprocess.run(["tpchgen-cli", "csv", "-s", scale, "-T", table, "-o", work], check=True, capture_output=True)
        path = work / f"{table}.csv"
        duck.cursor().execute(f"COPY {table} FROM '{path}' (HEADER)")
        if not is_loaded:
            psql(url, f"\\copy {table} FROM '{path}' (FORMAT csv, HEADER)")
        path.unlink()
    return tables


def psql(url: str, command: str) -> None:
    subprocess.run(["psql", "-Xq", url, "-c", command], check=True)


def export_main_job(url: str, duck: duckdb.DuckDBPyConnection, work: Path) -> list[str]:
    for table, columns in MAIN_JOB_TABLES.items():
        path = work / f"{table}.csv"
        psql(url, f"\\copy (SELECT {columns} FROM {table}) TO '{path}' (FORMAT csv, HEADER)")
        duck.execute(f"CREATE TABLE {table} AS FROM read_csv('{path}')")
        path.unlink()
    return list(MAIN_JOB_TABLES)


def start_spark(duck: duckdb.DuckDBPyConnection, tables: list[str], work: Path) -> Engine:
    from pyspark.sql import SparkSession

    settings: dict[str, bool | float | str | None] = {
        "spark.driver.memory": MEMORY,
        "spark.driver.host": "127.0.0.1",
        "spark.driver.bindAddress": "127.0.0.1",
        "spark.local.dir": str(work),
        "spark.sql.shuffle.partitions": "64",
        "spark.sql.autoBroadcastJoinThreshold": "64m",
        "spark.sql.files.maxPartitionBytes": "32m",
        "spark.ui.enabled": "false",
        "spark.ui.showConsoleProgress": "false",
    }
    spark = SparkSession.builder.master("local[*]").config(map=settings).getOrCreate()
    spark.sparkContext.setLogLevel("ERROR")
    for table in tables:
        duck.execute(f"COPY {table} TO '{work / table}.parquet'")
        spark.read.parquet(f"{work / table}.parquet").createOrReplaceTempView(table)
    return lambda query: spark.sql(query.replace("strpos(", "instr(")).collect()


def agree(a: Rows, b: Rows) -> bool:
    """The other engines divide in floating point, or to six decimals."""

    def same(x: object, y: object) -> bool:
        if isinstance(x, Decimal | int) and isinstance(y, Decimal | int | float):
            return math.isclose(x, y, rel_tol=1e-12, abs_tol=1e-6)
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
    with tempfile.TemporaryDirectory() as directory:
        work = Path(directory)
        duck = duckdb.connect(work / "duck.db", config={"memory_limit": MEMORY + "b"})
        if workload == "tpch":
            tables = load_tpch(url, duck, rest[0], work)
            queries = (TPCH / "queries.sql").read_text().split(";\n")[:-1]
        else:
            tables = export_main_job(url, duck, work)
            source = (ROOT / "crates/bench/src/main_job/analyst.rs").read_text()
            queries = [re.findall(r'const JOIN: &str = "(.*?)";', source, re.DOTALL)[0] + " ORDER BY 1"]
            ours.execute("SET leasegrid.workers = 64")
        duck.execute("CHECKPOINT")
        engines: dict[str, Engine] = {"leasegrid": lambda query: ours.execute(query).fetchall()}
        if "duckdb" in rest:
            engines["duckdb"] = lambda query: duck.execute(query).fetchall()
        if "spark" in rest:
            engines["spark"] = start_spark(duck, tables, work)
        return int(not compare(engines, queries))


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
