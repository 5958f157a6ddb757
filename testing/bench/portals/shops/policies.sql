CREATE ROLE portal LOGIN;
GRANT SELECT ON shops, staff, products, orders, order_lines, refunds, payments, reviews, visits, parcels, mails TO portal;

ALTER TABLE shops ENABLE ROW LEVEL SECURITY;
ALTER TABLE staff ENABLE ROW LEVEL SECURITY;
ALTER TABLE products ENABLE ROW LEVEL SECURITY;
ALTER TABLE orders ENABLE ROW LEVEL SECURITY;
ALTER TABLE order_lines ENABLE ROW LEVEL SECURITY;
ALTER TABLE refunds ENABLE ROW LEVEL SECURITY;
ALTER TABLE payments ENABLE ROW LEVEL SECURITY;
ALTER TABLE reviews ENABLE ROW LEVEL SECURITY;
ALTER TABLE visits ENABLE ROW LEVEL SECURITY;
ALTER TABLE parcels ENABLE ROW LEVEL SECURITY;
ALTER TABLE mails ENABLE ROW LEVEL SECURITY;

-- Each says the same in another of the usual ways.
CREATE POLICY own ON staff TO portal USING (user_id = (SELECT viewer()));
CREATE POLICY member ON shops TO portal USING (works_at(slug));
CREATE POLICY member ON products TO portal USING (shop IS NULL OR shop = 'shop-' || current_setting('app.tenant'));
CREATE POLICY member ON orders TO portal USING (shop IN (SELECT shop FROM staff WHERE user_id = viewer()));
CREATE POLICY member ON order_lines TO portal
  USING (EXISTS (SELECT FROM orders o JOIN staff s USING (shop) WHERE o.id = order_id AND s.user_id = viewer()));
CREATE POLICY member ON refunds TO portal USING (line_id IN (SELECT id FROM order_lines));
CREATE POLICY member ON payments TO portal USING (EXISTS (SELECT FROM staff s WHERE s.shop = payments.shop AND s.user_id = viewer()));
CREATE POLICY member ON reviews TO portal USING (works_at(shop));
CREATE POLICY member ON visits TO portal USING (shop = ANY (ARRAY(SELECT own_shops())));
CREATE POLICY member ON parcels TO portal USING (shop IN (SELECT own_shops()));
CREATE POLICY support ON parcels TO portal USING (is_support());
CREATE POLICY member ON mails TO portal
  USING (current_setting('app.sees_all', true) = 'on' OR shop = 'shop-' || current_setting('app.tenant'));
