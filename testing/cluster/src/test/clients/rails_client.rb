# Reads a table and its description through ActiveRecord.
require "active_record"

ActiveRecord::Base.establish_connection(ARGV[0])
class Parcel < ActiveRecord::Base; end

link = ActiveRecord::Base.connection
p Parcel.find(1).attributes
p Parcel.columns.map { |column| [column.name, column.sql_type] }
p link.tables.sort, link.foreign_keys("parcels").map(&:to_table), link.indexes("parcels")
