-- DDL that the mirror follows without a copy.
-- no copy: parcels
-- before
CREATE TABLE parcels (id int PRIMARY KEY, net numeric(6,2), gross numeric(6,2), note varchar(5));
INSERT INTO parcels VALUES (1, 1.5, 2.5, 'a');
-- after
ALTER TABLE parcels RENAME net TO swapped;
ALTER TABLE parcels RENAME gross TO net;
ALTER TABLE parcels RENAME swapped TO gross;
ALTER TABLE parcels ADD depot int DEFAULT 7, ALTER note TYPE text, ENABLE ROW LEVEL SECURITY;
INSERT INTO parcels VALUES (2, 3, 4, 'longer than five', 8);
-- check
SELECT * FROM parcels ORDER BY id;
SELECT net / 0 FROM parcels;
