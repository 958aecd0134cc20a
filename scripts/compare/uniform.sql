\set id random(1, 1000000)
