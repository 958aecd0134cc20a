"""Every zone converts both ways as in PostgreSQL, wherever the two have the same rules."""

from twins import connect

# The first and last years in which 2026f differs from 2026c, which PostgreSQL 18.6 has.
CHANGED = {
    **dict.fromkeys(["America/Winnipeg", "America/Rainy_River", "Canada/Central", "America/Inuvik"], (2026, 232267)),
    **dict.fromkeys(["America/Havana", "Cuba"], (2026, 2027)),
    **dict.fromkeys(["Europe/Dublin", "Eire"], (1925, 1925)),
    **dict.fromkeys(["EST5EDT", "CST6CDT", "MST7MDT", "PST8PDT"], (-4000, 1966)),
}
# PostgreSQL applies these zones' present rules too early. Python, reading PostgreSQL's own files, agrees with us.
MISREAD = {
    "Antarctica/Macquarie": (2010, 2010),
    "Europe/Riga": (2000, 2000),
    "Europe/Tallinn": (2000, 2001),
    "Europe/Vilnius": (2000, 2002),
    "Pacific/Norfolk": (2015, 2019),
}

# Each step moves on by an odd number of hours, so that it meets the hours in which clocks change.
BY_YEAR = """
    SELECT extract(year FROM t)::int,
        sum(n * extract(epoch FROM (t AT TIME ZONE 'UTC' AT TIME ZONE %(zone)s) - t))::text,
        sum(n * extract(epoch FROM (t AT TIME ZONE %(zone)s AT TIME ZONE 'UTC') - t))::text
    FROM (
        SELECT n, timestamp '1850-01-01' + n * interval '509 hours' AS t FROM generate_series(1, 4400) n
        UNION ALL SELECT n, timestamp '2026-01-01' + n * interval '11 hours' FROM generate_series(1, 1590) n
        UNION ALL SELECT n, timestamp '2400-01-01' + n * interval '2345 years 7 months' FROM generate_series(1, 99) n
        UNION ALL SELECT 1, timestamp '4000-01-01 BC'
    ) times GROUP BY 1"""


def test_every_zone_is_as_in_postgres(db, postgres_url):
    assert db.execute("SHOW leasegrid.tzdata").fetchone() == ("2026f",)
    differences = {}
    with connect(postgres_url) as theirs:
        zones = [name for (name,) in theirs.execute("SELECT name FROM pg_timezone_names WHERE name ~ '^[A-Z]'")]
        assert len(zones) > 590
        for zone in zones:
            own, other = (set(side.execute(BY_YEAR, {"zone": zone})) for side in (db, theirs))
            if years := [year for year, *_ in own ^ other]:
                differences[zone] = (min(years), max(years))
    assert differences == CHANGED | MISREAD
