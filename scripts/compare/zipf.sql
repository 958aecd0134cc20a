-- pgbench has no zipf below 1, so this inverts the integral of x^-0.99 from 0.5 to 1000000.5,
-- and then scatters the ranks over the table.
\set low pow(0.5, 0.01)
\set x :low + (pow(1000000.5, 0.01) - :low) * random(0, 999999999) / 1000000000.0
\set id 1 + int(pow(:x, 100)) * 700001 % 1000000
