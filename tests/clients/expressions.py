"""Random SQL expressions of a wanted type, over the columns of the differential test's table.

PostgreSQL folds constants while planning, and so raises errors from branches that never run. Every
operation here therefore has a column somewhere beneath it, and both sides evaluate the same things.
"""

import random
import re

# For each kind of operand: its columns' types, and literals that they hold. Edge cases are the point.
KINDS: dict[str, tuple[dict[str, str], list[str]]] = {
    "int": (
        {"i2": "smallint", "i4": "integer", "i8": "bigint"},
        "0 1 -1 2 3 7 -13 100 32767 -32768 2147483647 -2147483648 9223372036854775807 -9223372036854775808".split(),
    ),
    "small": ({"k": "integer"}, "0 1 2 3 -1 -2 5 12".split()),
    "num": (
        {"n2": "numeric(12,2)", "n6": "numeric(30,6)", "n": "numeric"},
        "0.0 1.00 -1.5 2.5 0.005 3.14159 -0.125 99999.99 1234567890.12 7e-8 12345678901234567890.123456 1e40".split(),
    ),
    "float": (
        {"f4": "real", "f8": "double precision"},
        "0 -0 1 2.5 3.5 -0.1 1e-5 123456.789 1e15 3e38 1e300 5e-324 NaN Infinity -Infinity".split(),
    ),
    "text": (
        {"s": "text", "v": "varchar(8)"},
        [
            "",
            "a",
            "A",
            "ab",
            "ab ",
            " b",
            "a%",
            "a_c",
            "a,b,c",
            "ÉtÉ",
            "été",
            "12",
            "-7.50",
            "t",
            "it's",
            "x\\y",
            "NULL",
        ],
    ),
    "char": ({"c": "char(5)"}, ["", "a", "ab ", " b", "été", "abcde"]),
    "bool": ({"b": "boolean"}, ["true", "false"]),
    "bytes": ({"y": "bytea"}, ["", "\\x00", "\\x0001ff", "abc"]),
    "date": (
        {"d": "date"},
        "1970-01-01 2024-02-29 2023-12-31 2021-01-03 1999-01-31 2024-03-10 0001-01-01 3000-06-15".split(),
    ),
    "time": ({"tm": "time"}, "00:00 12:34:56.789 23:59:59.999999 01:30".split()),
    "ts": (
        {"ts": "timestamp", "tz": "timestamptz"},
        [
            "1970-01-01 00:00",
            "2024-03-10 02:30",
            "2024-11-03 01:30",
            "2024-01-31 23:59:59.5",
            "1969-12-31T23:59:59.000001Z",
            "2000-02-29 12:00+05:30",
            "1850-07-04 06:00",
        ],
    ),
    "span": (
        {"iv": "interval"},
        ["0", "1 day", "24 hours", "1 mon", "30 days", "-1 year 2 mons", "1.5 weeks", "3 days -04:05:06.7", "P1Y2DT3M"],
    ),
    "uuid": ({"u": "uuid"}, ["a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11", "00000000000000000000000000000001"]),
    "json": (
        {"j": "jsonb"},
        ['{"a": 1, "ab": [1, 2.50, {"a": null}], "b": "x"}', '{"a":1.0}', '[1, [2], "a"]', "{}", '{"a": {"a": "\\n"}}'],
    ),
    "ints": ({"ia": "integer[]"}, ["{}", "{1}", "{1,2,3}", "{7,NULL}", "{-1,0,1,1}"]),
    "texts": ({"sa": "text[]"}, ["{}", "{a}", '{a,"b c",NULL}', '{"",ab}']),
}

ORDERED = [kind for kind in KINDS if kind != "json"]
COMPARE = "[=|<>|<|<=|>|>=]"
UNITS = "year|quarter|month|week|day|hour|minute|second"
ZONE = "['UTC'|'America/New_York'|'Asia/Kolkata']"

# `<kind>` is an operand, `<same>` one of the kind being built, and `[a|b]` a choice.
EVERY_KIND = [
    "CASE WHEN <bool> THEN <same> ELSE <same> END",
    "CASE <small> WHEN 1 THEN <same> WHEN 2 THEN <same> END",
    "coalesce(<same>, <same>)",
]
ORDERED_KIND = ["[greatest|least|nullif](<same>, <same>)"]
FORMS: dict[str, list[str]] = {
    "int": [
        "<int> [+|-|*|/|%|&|#] <int>",
        "<int> [+|*|/] <small>",
        "[-|abs](<int>)",
        "<int>::[int2|int4|int8]",
        "<num>::[int2|int4|int8]",
        "<float>::[int4|int8]",
        "<text>::int",
        "<date> - <date>",
        "[length|octet_length|ascii](<text>)",
        "position(<text> IN <text>)",
        "(<ints>)[[<small>]]",
        "array_position(<ints>, <small>)",
    ],
    "small": ["<small> [+|-] <small>", "<bool>::int", "cardinality(<ints>)", "length(<bytes>)"],
    "num": [
        "<num> [+|-|*|/|%] <num>",
        "<num> [+|-|*|/] <int>",
        "[-|abs|sign|ceil|floor|round|trunc|sqrt|trim_scale](<num>)",
        "[round|trunc](<num>, <small>)",
        "<num>::[numeric(5,2)|numeric(20,0)|numeric]",
        "<int>::[numeric|numeric(12,3)]",
        "<text>::numeric",
        f"extract([{UNITS}|dow|doy|epoch|century|isoyear] FROM <ts>)",
        "extract([year|month|day|isodow|epoch] FROM <date>)",
        "extract([year|month|day|hour|second|epoch] FROM <span>)",
    ],
    "float": [
        "<float> [+|-|*|/] <float>",
        "<float> [+|*] <int>",
        "<float> [-|/] <num>",
        "[-|abs|ceil|floor|round|trunc|sqrt](<float>)",
        "<int>::[float4|float8]",
        "<num>::[float4|float8]",
        "<float>::[float4|float8]",
        "date_part(['hour'|'second'|'week'], <ts>)",
    ],
    "text": [
        "<text> || <text>",
        "<text> || <ordered>::text",
        "<char> || <int>",
        "<any>::[text|varchar(4)]",
        "<text>::[char(3)|varchar(2)]::text",
        "concat(<any>, <any>)",
        "[lower|upper|initcap|btrim|rtrim|reverse|md5|quote_literal](<text>)",
        "[left|right|repeat|lpad|substr](<text>, <small>)",
        "substring(<text> FROM <small> FOR <small>)",
        "[replace|translate](<text>, <text>, <text>)",
        "split_part(<text>, <text>, <small>)",
        "trim(BOTH <text> FROM <text>)",
        "regexp_replace(<text>, ['a+'|'(.)b'|'^ '], ['<\\1>'|''], ['g'|'i'])",
        "encode(<bytes>, ['hex'|'base64'])",
        "to_char(<ts>, ['YYYY-MM-DD HH24:MI:SS.MS'|'FMDay, DD Mon YY HH12 am'|'IYYY-IW Q DDD'])",
        "<json> ->> ['a'|'b'|1]",
        "jsonb_typeof(<json>)",
        "array_to_string(<texts>, <text>)",
    ],
    "bool": [
        *(f"<{kind}> {COMPARE} <{kind}>" for kind in ORDERED),
        *(
            f"<{a}> {COMPARE} <{b}>"
            for a, b in [("int", "num"), ("float", "num"), ("float", "int"), ("date", "ts"), ("char", "text")]
        ),
        *(f"<{kind}> [IN|NOT IN] (<{kind}>, <{kind}>)" for kind in ["int", "num", "text", "date"]),
        *(f"<{kind}> IS [NOT|] DISTINCT FROM <{kind}>" for kind in ["int", "num", "text", "span"]),
        "<int> [NOT|] BETWEEN <int> AND <int>",
        "<any> IS [NOT|] NULL",
        "<bool> [AND|OR] <bool>",
        "NOT <bool>",
        "<bool> IS [NOT|] [TRUE|FALSE|UNKNOWN]",
        "<text> [NOT|] [LIKE|ILIKE] ['a%'|'%É'|'%b'|'_'|'%\\%'|'%a%c'|'ab___']",
        "<char> LIKE ['a'|'ab___'|'% ']",
        "<text> [~|!~|~*] ['^a'|'b$'|'\\d+']",
        f"<int> {COMPARE} [ANY|ALL] (<ints>)",
        f"(<small>, s) {COMPARE} (<small>, v)",
        "<ints> [@>|<@|&&] <ints>",
        "<json> [@>|=] <json>",
        "<json> ? <text>",
    ],
    "char": ["<text>::char(5)"],
    "bytes": ["<bytes> || <bytes>", "convert_to(<text>, 'UTF8')", "substring(<bytes> FROM <small>)"],
    "date": ["<date> [+|-] <small>", "<ts>::date"],
    "time": ["<time> [+|-] <span>", "<ts>::time"],
    "ts": [
        "<ts> [+|-] <span>",
        "<date> + <span>",
        "<date> + <time>",
        "<ts>::[timestamp|timestamptz]",
        f"date_trunc('[{UNITS}]', <ts>)",
        f"<ts> AT TIME ZONE {ZONE}",
    ],
    "span": [
        "<span> [+|-] <span>",
        "<span> [*|/] <small>",
        "<span> * [0.5|1.7]",
        "<ts> - <ts>",
        "age(<ts>, <ts>)",
        "[-|justify_hours|justify_days|justify_interval](<span>)",
    ],
    "uuid": ["<uuid>::text::uuid"],
    "json": ["<json> -> ['a'|'ab'|1]", "<json> || <json>", "<json> - 'a'", "jsonb_build_object('k', <any>)"],
    "ints": ["<ints> || <ints>", "array_append(<ints>, <small>)", "ARRAY[[<small>, <small>]]"],
    "texts": ["string_to_array(<text>, ',')", "<texts> || <texts>", "<ints>::text[[]]"],
}


def quote(text: str) -> str:
    return "'" + text.replace("'", "''") + "'"


class Expressions:
    def __init__(self, rng: random.Random) -> None:
        self.rng = rng

    def column(self, kind: str) -> str:
        return self.rng.choice(list(KINDS[kind][0]))

    def literal(self, kind: str) -> str:
        columns, values = KINDS[kind]
        value = self.rng.choice(values)
        if kind in ("int", "small", "num"):
            return f"({value})"
        ty = {"float": "float8", "text": "text"}.get(kind) or self.rng.choice(list(columns.values()))
        return f"{quote(value)}::{ty}"

    def build(self, kind: str, depth: int) -> str:
        if depth == 0 or self.rng.random() < 0.15:
            return self.column(kind)
        general = EVERY_KIND + (ORDERED_KIND if kind in ORDERED else [])
        form = self.rng.choice(general if self.rng.random() < 0.15 else FORMS[kind])
        form = re.sub(r"(?<!\[)\[([^][]*\|[^][]*)\]", lambda m: self.rng.choice(m[1].split("|")), form)
        # A literal may only be the last of several operands, and never a condition.
        operands = re.findall(r"<([a-z]+)>", form)
        left = len(operands)

        def operand(match: re.Match[str]) -> str:
            nonlocal left
            left -= 1
            options = {"same": [kind], "any": list(KINDS), "ordered": ORDERED}.get(match[1], [match[1]])
            wanted = self.rng.choice(options)
            if left == 0 and len(operands) > 1 and wanted != "bool" and self.rng.random() < 0.3:
                return f"({self.literal(wanted)})"
            return self.build(wanted, depth - 1)

        return "(" + re.sub(r"<([a-z]+)>", operand, form.replace("[[", "[").replace("]]", "]")) + ")"
