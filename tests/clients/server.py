"""A connection to Leasegrid or PostgreSQL, whose answers can be compared as they are."""

import psycopg


class Server:
    def __init__(self, url, zone):
        self.db = psycopg.connect(url, autocommit=True)
        self.db.execute(f"SET TimeZone = '{zone}'")

    def answer(self, sql):
        """The types and text of the rows, or the class of the error."""
        result = self.db.pgconn.exec_(sql.encode())
        if state := result.error_field(psycopg.pq.DiagnosticField.SQLSTATE):
            return state[:2].decode()
        columns = range(result.nfields)
        rows = [[result.get_value(row, column) for column in columns] for row in range(result.ntuples)]
        return result.command_status, [result.ftype(column) for column in columns], rows

    def copied(self, table, options):
        with self.db.cursor().copy(f"COPY (SELECT * FROM {table} ORDER BY id) TO STDOUT ({options})") as copy:
            return b"".join(copy)
