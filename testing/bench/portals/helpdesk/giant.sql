INSERT INTO page_views SELECT made.* FROM generate_series(1::int8, :rows / 4) n, make.views(-n, :tenants, now() - interval '2 years') made;
