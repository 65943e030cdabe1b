# `--record-traffic` keeps an installed bank away

The tester of the manual, a model, installed a bank that was set up with `--record-traffic`. It never linked, and `aloof doctor` found nothing.

The config named `../traffic/NAME.log`, which on a real machine is `/etc/traffic`, and a gateway sends nothing that it can't record.
Setup now puts the file in the data folder, and a file there follows `--data`. A local cluster keeps `DIR/traffic`. `doctor` tries the record's folder.

Tests: `SetupCommandTest.anInstalledGatewayRecordsItsTrafficInItsDataFolder`, `DoctorTest.soIsATrafficRecordThatCantBeWritten`.
The record now goes with an emptied data folder, unless the config names another place.
