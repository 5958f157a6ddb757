INSERT INTO mails SELECT -n, make.shop(n, :tenants), 0, false, now() - interval '2 years' FROM generate_series(1::int8, :rows) n;
