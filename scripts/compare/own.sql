-- Each client has a row of its own.
\set id 1 + (:client_id * 8 + :node) * 700001 % 1000000
