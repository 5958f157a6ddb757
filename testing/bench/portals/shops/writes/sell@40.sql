SELECT nextval('make.numbers') AS n \gset
CALL make.sales(:n, :n, :tenants, interval '0');
