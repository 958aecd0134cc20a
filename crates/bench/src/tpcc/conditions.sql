-- a warehouse's takings are those of its districts
SELECT w_id, 0, 0, w_ytd FROM tpcc_warehouse UNION ALL SELECT d_w_id, 0, 0, -d_ytd FROM tpcc_district;
-- a district's takings are those in its history
SELECT d_w_id, d_id, 0, d_ytd FROM tpcc_district UNION ALL SELECT h_w_id, h_d_id, 0, -h_amount FROM tpcc_history;
-- a district's next order follows its last
SELECT d_w_id, d_id, 0, d_next_o_id - 1 FROM tpcc_district
UNION ALL SELECT o_w_id, o_d_id, 0, -max(o_id) FROM tpcc_order GROUP BY 1, 2;
-- a district's new orders are its latest, without a gap
SELECT d_w_id, d_id, 0, min(d_next_o_id) - min(no_o_id) - count(*)
FROM tpcc_district JOIN tpcc_new_order ON no_w_id = d_w_id AND no_d_id = d_id GROUP BY 1, 2;
-- an order is new until it has a carrier
SELECT o_w_id, o_d_id, o_id, 1 FROM tpcc_order WHERE o_carrier_id IS NULL
UNION ALL SELECT no_w_id, no_d_id, no_o_id, -1 FROM tpcc_new_order;
-- an order has all its lines
SELECT o_w_id, o_d_id, o_id, o_ol_cnt FROM tpcc_order UNION ALL SELECT ol_w_id, ol_d_id, ol_o_id, -1 FROM tpcc_order_line;
-- an order's lines are delivered once it has a carrier
SELECT o_w_id, o_d_id, o_id, o_ol_cnt FROM tpcc_order WHERE o_carrier_id IS NULL
UNION ALL SELECT ol_w_id, ol_d_id, ol_o_id, -1 FROM tpcc_order_line WHERE ol_delivery_d IS NULL;
-- a customer's payments are those in the history
SELECT c_w_id, c_d_id, c_id, c_ytd_payment FROM tpcc_customer
UNION ALL SELECT h_c_w_id, h_c_d_id, h_c_id, -h_amount FROM tpcc_history;
-- a customer owes what was delivered and not paid
SELECT c_w_id, c_d_id, c_id, c_balance + c_ytd_payment FROM tpcc_customer
UNION ALL SELECT o_w_id, o_d_id, o_c_id, -ol_amount FROM tpcc_order
JOIN tpcc_order_line ON ol_w_id = o_w_id AND ol_d_id = o_d_id AND ol_o_id = o_id
WHERE ol_delivery_d IS NOT NULL AND ol_amount <> 0;
-- what has left a stock is what was ordered since loading
SELECT s_w_id, s_i_id, 0, s_ytd FROM tpcc_stock WHERE s_ytd <> 0
UNION ALL SELECT ol_supply_w_id, ol_i_id, 0, -ol_quantity FROM tpcc_order_line WHERE ol_o_id > 3000;
