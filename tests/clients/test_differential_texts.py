"""Seeded random patterns and dates mean what they mean to a real PostgreSQL, unless they are refused by name."""

import random

import pytest
from expressions import quote
from generated.search import seeds
from generated.topics import values
from server import Server

CASES = 1500
ATOMS = ["a", "a", "b", "b", ".", "[ab]", "[^a]", r"\w", r"\s", r"\D", "é", "A"]
QUANTIFIERS = ["", "", "", "", "*", "+", "?", "*?", "+?", "??", "{2}", "{0,2}", "{1,2}?", "{1,1}?", "{2,}", "{0,3}?"]


def pieces(rng, choices, most):
    return "".join(rng.choices(choices, k=rng.randint(1, most)))


def regex(rng, depth=0):
    def item():
        draw = rng.random()
        if draw < 0.3 and depth < 2:
            return f"({rng.choice(['', '', '?:'])}{regex(rng, depth + 1)}){rng.choice(QUANTIFIERS)}"
        # PostgreSQL gives up on constraints that are repeated.
        if draw > 0.9 and depth == 0:
            return rng.choice(["^", "$", r"\y", r"\m", r"\M", r"\Y"])
        return rng.choice(ATOMS) + rng.choice(QUANTIFIERS)

    return "|".join("".join(item() for _ in range(rng.randint(1, 3))) for _ in range(rng.choice([1, 1, 2, 3])))


def matches(rng):
    text, pattern = quote(pieces(rng, "aaabbb Aé\n", 8)), quote(regex(rng))
    return rng.choice(
        [
            f"regexp_match({text}, {pattern}, '{rng.choice(['', 'i', 'n'])}')",
            rf"regexp_replace({text}, {pattern}, '<\&|\1|\2>', 'g')",
            f"regexp_split_to_array({text}, {pattern})",
        ]
    )


def odd_patterns(rng):
    pattern = pieces(rng, [*"abab[]^-\\(){}1,*?+|.$&~ ", "[:alpha:]", r"\d", r"\x41", "(?i)", "{1,2}", "[a-c]"], 4)
    return f"regexp_match({quote(pieces(rng, 'abA[]-^1{}&~ ', 4))}, {quote(pattern)})"


def written_times(rng):
    fields = "YYYY YY Yyyy MM Mon MONTH mOn DD Dy day D HH hh24 MI Mi MS AM p.m. B.C. FM Y,YYY IW Q OF"
    pattern = pieces(rng, [*fields.split(), *'"\\-: x', '\\"'], 5)
    return f"to_char(timestamptz '{rng.choice(['2027-01-05 13:04:05.06', '0044-03-15 BC'])}', {quote(pattern)})"


def read_times(rng):
    fields = {
        "YYYY": ["2027", "27", "20271"],
        rng.choice(["MM", "FMMM"]): ["01", "1", "12"],
        "DD": ["05", "5", "31"],
        "HH12": ["12", "01", "7"],
        "MS": ["5", "050"],
        "P.M.": ["a.m.", "P.M."],
    }
    text = pattern = ""
    for field in rng.sample(sorted(fields), rng.randint(1, 4)):
        marks = rng.choices(["", "-", "-", " ", "/", " - ", "x"], k=2)
        text, pattern = text + rng.choice(fields[field]) + rng.choice(marks), pattern + field + marks[0]
    return f"to_timestamp('{text}', '{pattern}')"


def dates(rng):
    parts = rng.sample([rng.choice(["2027", "99", "03"]), rng.choice(["1", "12", "Feb"]), rng.choice(["5", "13"])], 3)
    time = rng.choice(["", " 10:30", " 2:30:15.5 pm", " 103015", " 24:00 +01", " 10:30 Europe/Oslo"])
    return f"'{rng.choice('-/ ').join(parts)}{time}'::{rng.choice(['date', 'timestamp', 'timestamptz'])}"


@pytest.mark.parametrize("seed", seeds(3))
@pytest.mark.parametrize("build", [matches, odd_patterns, written_times, read_times, dates])
def test_random_texts(url, postgres_url, build, seed):
    rng, servers = random.Random(seed), [Server(own, "America/New_York") for own in (url, postgres_url)]
    for server in servers:
        server.db.execute(f"SET DateStyle = 'ISO, {['MDY', 'DMY', 'YMD'][seed % 3]}'")
    differences, answered = [], 0
    for sql in (f"SELECT {build(rng)}" for _ in range(CASES)):
        found, expected = (server.answer(sql) for server in servers)
        answered += not isinstance(found, str)
        if found not in (expected, "0A"):
            differences.append(f"{sql!r}\n     is {found}\n    not {expected}")
    for server in servers:
        server.db.close()
    assert not differences, "\n".join(differences)
    assert answered > CASES / 3, "too few statements get as far as an answer"


@pytest.mark.parametrize("seed", seeds(8))
def test_copy_writes_every_type(url, postgres_url, seed):
    ours, theirs = (Server(own, ["UTC", "America/New_York"][seed % 2]) for own in (url, postgres_url))
    for server in ours, theirs:
        server.db.execute(f"DROP TABLE IF EXISTS typed; {values.table(random.Random(seed))}".encode())
    for options in ("FORMAT text", "FORMAT csv, HEADER, DELIMITER ' ', ESCAPE '\\'"):
        assert ours.copied("typed", options) == theirs.copied("typed", options)
    for server in ours, theirs:
        server.db.execute("DROP TABLE typed")
        server.db.close()


def test_a_prepared_statement_follows_the_date_order_but_for_its_literals(db):
    db.execute("CREATE TABLE ordered_days (id int PRIMARY KEY, day date, source text)")
    db.execute("INSERT INTO ordered_days VALUES (1, NULL, '03/04/05')")
    for style, expected in [
        ("DMY", "2005-04-03"),
        ("ISO, YMD", "2003-04-05"),
        ("ISO", "2003-04-05"),
        ("us", "2005-03-04"),
    ]:
        db.execute(f"SET DateStyle = '{style}'")
        assert str(db.execute("SELECT '03/04/05'::date", prepare=False).fetchone()[0]) == expected
        assert str(db.execute("SELECT '03/04/05'::date AS kept", prepare=True).fetchone()[0]) == "2005-04-03"
        for sql in (
            "UPDATE ordered_days SET day = source::date WHERE id = 1 RETURNING day",
            "SELECT max(source::date) FROM ordered_days",
        ):
            assert str(db.execute(sql, prepare=True).fetchone()[0]) == expected, sql
    db.execute("SET DateStyle = 'DMY'")
    assert db.info.parameter_status("DateStyle") == "ISO, DMY"
    with db.cursor().copy("COPY ordered_days (id, day) FROM STDIN (FORMAT csv)") as copy:
        copy.write("2,13/01/2027\n3,05.01.2027\n")
    days = db.execute("SELECT day::text FROM ordered_days WHERE id > 1 ORDER BY id").fetchall()
    assert days == [("2027-01-13",), ("2027-01-05",)]
    db.execute("RESET DateStyle")
    assert db.info.parameter_status("DateStyle") == "ISO, MDY"
    db.execute("DROP TABLE ordered_days")
