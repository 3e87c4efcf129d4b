! Usage: direct_access PATH RECORD_COUNT READ_COUNT
! Reads random records of 4 KiB, and checks that each is filled with its number.
program direct_access
  implicit none
  character(len=4096) :: path, argument
  integer :: record(1024), record_count, read_count, record_number, index
  real(8) :: fraction

  call get_command_argument(1, path)
  call get_command_argument(2, argument)
  read (argument, *) record_count
  call get_command_argument(3, argument)
  read (argument, *) read_count
  open (10, file=path, access='direct', form='unformatted', recl=4096, status='old', action='read')
  do index = 1, read_count
    call random_number(fraction)
    record_number = 1 + int(fraction * record_count)
    read (10, rec=record_number) record
    if (any(record /= record_number)) error stop 'a record has the wrong contents'
  end do
  close (10)
end program
