# A small venue for the audit. Its labels would be formulas in a spreadsheet.
name: audit
duration: 1h
venue: {seats_file: seats.csv, gateways_file: gateways.csv}
bands: {report_interval: 100ms}
