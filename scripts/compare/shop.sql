-- 80% fall on the newest 1% of orders, and a tenth of the customers place about half of them.
\set id case when random(1, 100) <= 80 then random(990001, 1000000) else random(1, 1000000) end
\set customer 1 + int(pow(random(0, 999999) / 1000000.0, 3) * 49999) * 7919 % 50000
