CREATE TABLE IF NOT EXISTS entries (
  message_id varchar(64) PRIMARY KEY,
  merchant varchar NOT NULL,
  order_id varchar NOT NULL,
  cents bigint NOT NULL);
