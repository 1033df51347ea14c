# Membership by the bucket alone

The design of `core/membership`, which is to replace the coordinator.
